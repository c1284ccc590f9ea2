# 1761 A held-up controller ends a move beside a handover

Subject: testing. Kind: bug. State: current.

A second script shows the `UNCERTAIN` of a planned restart, by holding the controller up in place of the owner's messages.

**Who found it.** The suite, in `thirty_restarts_double_no_increment`. [1380](1380-a-move-ended-as-a-parity-left.md) traced it, and [1643](1643-a-parity-and-an-owner-change-apart.md) has the fix. The fixer of the checks (a model) wrote this script without knowing of that.

**Why the first script passed.** A prompt controller almost never ends a move and hands a parity over in one version. It must be held up, so that it reads both reports at once. Further tries then passed because they looked too early: the former owner waits before it gives the write up.

**Test.** `no_write_is_uncertain_if_a_held_up_controller_finds_a_move_and_a_stop_both_due` stops the parity at each of 60 moments, with and without a pause of the controller for 40 ms. With no fix, 34 of the 60 runs with a pause had `UNCERTAIN`, and none of the others.

**A narrower fix** only kept a data lane's move from ending beside a stopping parity. It passed this script, and gave way to that of 1643, which also covers returns.
