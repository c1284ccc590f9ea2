# 5002 An exposed map of 0.4.0 is mended

Subject: failures. Kind: bug. State: current.

A lane that shares a host with too many recordings is moved, even while its stripe has a stand-in.

**Found by** zones9-5. Release 0.4.0 had put heirs on both recorders' hosts. After the upgrade, two failures still lost 1 to 5% of the keys.

**Cause.** Such a lane counted as misplaced, but no move began in a stripe with a stand-in, and that stays for as long as the recordings do.

**Fix.** The first idea was that [wide recordings](5001-wide-recordings.md) would mend it. They do at cluster version 5, but a cluster cannot go there while hosts of 0.4.0 are away. So this one kind of move may now begin beside a stand-in whose place is recorded. An heir is filled beside a stand-in in the same way.

**What is left.** The move needs a free host, which is there if the replaced holders have come back. With none, the stripe stays exposed until one is added, the absent hosts return, or the cluster is at version 5.

**Test.** `lanes_that_release_0_4_0_has_put_on_both_recorders_hosts_are_moved`.
