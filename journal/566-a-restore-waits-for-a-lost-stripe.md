# 566 A restore waits for a lost stripe

**How it showed.** In seed 8143566 a restore had just closed every slot, to check that the cluster was empty, when every node was stopped. Four of six hosts then lost their memory, and one of two stripes was lost. The other was repaired, and its slots stayed closed.

**Cause.** The check ends once any lane is found to have keys, or all are found empty. The lanes of a halted stripe are found to be neither. Nothing is lost by that, and nothing is loaded.

**Still open,** and no fix was tried. The controller could refuse the restore once a stripe has halted, which would undo nothing. That needs a refusal of its own, since the present one says that the cluster has keys.

**Test.** `known_bug_a_stripe_that_is_lost_as_a_restore_begins_keeps_every_slot_closed`, which plays that seed.
