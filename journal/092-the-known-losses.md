# 092 Saved writes that were lost with two machines dead

Subject: failures. State: replaced in part by 093.

Each loss lay between two ways back, and the checks believed the nodes.

> **Replaced in part by [093](093-layers.md):** the mechanisms that these fixes mended are gone. The scenarios remain as tests.

**Problem.** A review of 75b45f2 aimed faults at restarts, on 8 real nodes at 4+2 under load. No answer was wrong, but keys were lost within the promise.
A *death* removes a node's state directory, and a *crash* keeps it.

| scenario | deaths | harm at 75b45f2 | cause |
|---|---|---|---|
| an upgrade, then two deaths | 2 | 10 of 10 runs lost 4% to 7% of the keys | A resuming parity relabelled its pages before the map knew. |
| a power cut, then an upgrade | 2 | 9 of 10 lost 3% to 5% | The same, and it was replaced while it waited for a silent owner. |
| a stalled upgrade, then two crashes | 0 | 10 of 10 erased a directory | One missing lane made a node drop them all. |
| a node crashes twice | 0 | 20 of 20 dropped lanes | An owner and its parities learned of a new author up to a tick apart. |
| two crashes, then one death | **1** | 8 of 8 lost 17% to 19% | Two holders that were back were replaced, for want of a rule for exactly k. |
| a slow node, then two deaths | 2 | 4 of 4 lost 11% to 14% | A living node that had been replaced counted as failed. |
| a pause of 0.2 s, then two deaths | 2 | 8 of 8 lost 17% to 19% | The same. |
| a crash, then two deaths | 2 | 10 of 10 lost 16% to 19% | The same. |

In 103 random episodes with two deaths, 7 lost stripes whose k lanes were intact, and 11 lost stripes by the last cause.

**What was done first** (a320c52). Each of the first five got its own small fix, and the last three were ended by [the plain policy](100-the-plain-policy.md), which replaces nobody early.
That made the store safe while the redesign was built.

**A wrong guess.** 75b45f2 had taken out the memory savings of [063](063-the-last-hundredths-of-memory.md) and the replay's overdraft, because with them a fault test hung in 9 of 16 runs. They had only made returns quick enough for
the second crash to fall into the gap between authors. With that gap closed the test passed 16 of 16, and the savings are back.

**Why the tests missed all this.**

- The simulator's oracle asked the nodes what they had, so a lane that a node threw away was an excused loss.
- It held back the m-th death while any holder was restarting, in 85% of its seeds.
- A lane resumed in 4 of 1,000 seeds, though that is the path of every upgrade. It now does in over 400.
- A needless rebuild counted as a success.

Every one of these bugs lay between two of the three ways back. That is the reason for 093.
