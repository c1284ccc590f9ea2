# 416 An owner that was given up for its stand-in

Subject: operating. Kind: bug. State: current.

`accept-loss` spares a place that has a way back.

**How it showed.** In the simulator, `accept-loss` dropped the intact lane of a running node. No key was lost, but the place stayed with a stand-in, which shares a host and takes no write.

**Cause.** A halted stripe can go on from stand-ins that have finished, once the operator gives up the layers below them. The command did that for every such place, even one whose owner had come back in the halt.

**Fix.** A place with a way back keeps its layers, and goes back to its owner when the stripe resumes.
If other lanes of the stripe are emptied, the stand-in is still preferred: its pages have been checked, and no parity is left to mend the owner's. It then moves to a free host.

**Cost.** None.

**Test.** `accepting_a_loss_gives_up_no_owner_that_is_back_for_its_stand_in`.
