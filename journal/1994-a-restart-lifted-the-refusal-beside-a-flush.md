# 1994 A restart lifted the refusal beside a flush

Subject: backups. Kind: bug. State: current.

`restore --lost` is also refused if a flush has opened the lost lanes without emptying them.

**Found by** a developer (a model), who wrote the test that [1817](1817-what-a-loss-leaves-of-an-interrupted-restore.md) lacked.

**How it showed.** Nodes died in a flush, and were started again. `restore --lost` would then have brought the deleted keys back unasked.

**Cause.** The refusal looked for closed lanes. But a flush opens the lanes that it cannot write, as soon as the map can be changed again.

**Test.** `lost_slots_are_not_restored_unasked_beside_an_unfinished_flush`.
