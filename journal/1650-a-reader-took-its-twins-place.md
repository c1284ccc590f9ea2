# 1650 A reader took its twin's place

Subject: clients. Kind: bug. State: current.

A reader that has taken its place from a stopping node is answered only once the readers that look the same have come too.

**Found** by a tester of these fixes (a model), as third-clients-2. [1642](1642-a-stopping-node-passes-its-readers-on.md) caused it, and no release had it.

**How it showed.** Six threads looped on `XREAD $` while their node was stopped. One got the same entry twice.

**The cause.** The quickest was answered, asked again, and took a slower one's place. [1373](1373-a-blocked-reader-stays-at-its-node.md) had foreseen that, and 1642 wrongly took it for rare.

**The fix.** A reader that has no answer cannot ask again. It waits for its twins for 0.25 s at most, and their places are then dropped. To allow each connection one place would not do, since a pool may use another.

**What is left.** A twin that is slower than that starts from its new `$`. So does one whose place goes to a twin that was between two requests. The known issue says so.

**Test.** `a_quick_reader_does_not_take_the_place_of_its_twin_as_well`.

## Two stops close together

The same tester found two more ways to skip an entry, as third-clients-5.

- A node gave up on its handover, and sent the places to another holder. The map with the heirs came a moment later, and the readers were sent to those. A place is now sent again whenever its reader's next node changes. The node then stays another 0.1 s, since a first version left before the place was out: `a_readers_place_follows_a_handover_that_its_node_had_given_up_on`.
- The heir was stopped before a reader had come. It could pass its waiting places on, but the first node may be doing so too, and a spare place gives an entry twice. That was not built, and it is a known issue.
