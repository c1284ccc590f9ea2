# 118 Tests on a crowded machine

Subject: testing. State: current.

Mend the system or the judging, and lengthen no timeout.

**Problem.** A test that fails by chance teaches people to run it again. To find such tests, the tests of real processes were run ten at a time on 32 cores with a load average of 100 to 200,
where a controller stalled for 0.2 to 1.5 s about once a second.

Longer timeouts and retries were not options: both would also hide a real stall. Each failure was a fault of the system, or a judgement that depended on who got to run.

| what failed | why | mended |
|---|---|---|
| `stripewell scrub`, in two tests | It gave up when the controller heard nobody for a moment. | It waits, within its `--stall-timeout`. |
| A wait for a dead member to be dropped | Each stall of the controller started the 5 s again. | A dead member with no lanes keeps its time. |
| A return, with "under a quarter rebuilt" | 27% was. That is a race between two rates. | The simulator judges it, for every place, and also allows only 2 s. Real processes show that lanes come back. |
| A `PING` ahead of a crowd | The test counted the crowd's answers when it next got to run. | The crowd is sent to a paused node, which counts them itself. |
| A woken node must answer nothing | It got its lanes back first, and answered rightly. | The controller is paused meanwhile. |
| 200 deaf clients that then read one after another | The last had been deaf for so long that TCP waited over a minute to retransmit. | One reads alone, and then the rest together. |
| A `GET` ahead of a crowd that waited for a lease | The paused node was replaced, and redirected everybody. The test passed only when that was over before it looked. | The controller is paused too, and the `GET` must be served. |
| `FLUSHALL` at a node that has yet to take its lanes up | It took them up too quickly to be seen refusing. | Too few nodes are started for it to do so. |
| Slack during a planned move | A controller that hears nobody vouches for none. | Every lane must be whole in every status, and the slack full whenever all nodes are heard. |
| The growth of a peak of memory | The kernel's peak can fall by a few pages. | No growth. |

A halt can end a planned move before any status has shown it. So torture used to excuse every stranded slot if any stripe moved. It now reads from the controllers' logs which ones did.

**Not mended.** With seven runs of torture on under two cores, five stalled: every slot must answer a probe within half a second, and the cluster was `protected` but slower than that.
