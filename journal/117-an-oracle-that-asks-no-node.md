# 117 An oracle that asks no node

Subject: testing. State: current.

Judge losses by what the simulator destroyed, and by the maps.

**Problem.** 75b45f2 passed 100,000 seeds. On real processes it lost 4% to 7% of the keys whenever two machines died while a third was being upgraded, and 17% after two crashes
and one death. It could also erase a state directory with no machine dead. Four things hid that from the simulator:

- Its oracle counted a restarted process as dead, and then asked the new one what it had kept. So a lane that a node had thrown away was an excused loss.
- It held the m-th death back while any holder was restarting.
- A replay that was refused, and so became a rebuild, counted as coverage.
- A lane was resumed in 4 of 1,000 seeds, which is too few to meet a second fault.

| option | verdict |
|---|---|
| Keep the oracle, and also remember what each node has said that it has | Tried: 40 of 500 seeds failed at 75b45f2. But it follows the names of pages, which a new design would change, and misses a holder that is replaced or refused without cause. |
| Read the state directories' files | As tied to one format, and says nothing of nodes without one. |
| Model every saved write at every holder | A second implementation of the protocol. |
| **Record whose memory the simulator destroyed, and read who held each place from the maps** | Chosen. It knows nothing of how a holder comes back. |

A place has failed if the memory of its last whole holder, or of any heir since, was destroyed. A stripe may be lost only if more than m places have. A node's word can convict it,
when it no longer lists a lane that its place needs, and never excuses it. The promises' exception for a node that was replaced while away was one function, which went with the exception ([093](093-layers.md)).

Faults can now wait for the nth change of the map, which aims up to m deaths at each step of a restart. A lane was then resumed in 199 of 1,000 seeds. A probe makes the controllers blame a healthy node.
Hiding its heartbeats would not do, since its peers must confirm the silence, and cutting its links makes it unhealthy.

**What it sees.** 49 of the first 1,000 seeds fail on 75b45f2. With the later fixes put in, and then left out in turn:

| left out | what goes wrong | how seeds fail | seeds | with every fix |
|---|---|---|---|---|
| A resumed parity keeps its origin, and a missing lane spares the others | an upgrade and two deaths | halted, with k lanes on machines that have not failed | 14 | 0 |
| The same | a directory is erased | pages thrown away | 1 | 0 |
| Holders agree on a new author at once | a second crash is rebuilt | a needless rebuild | 5 | 1 |
| Reopen rather than spend the last slack | two crashes | last slack spent | 33 | 23 |

Most of the last column went once a crashed node could resume. The rest led to two more bugs. A parity that crashed while its owners were still fencing it could not resume until they served, and they could not serve without it.
And no holder resumed while another was catching up. Each spent a stripe's slack with no machine dead.

Torture's `stop-and-start` now kills up to m others, and stalls 75b45f2 in its fifth episode.

**Six one-line bugs that the tests had missed.** They were tried before places had layers.

| the bug | now |
|---|---|
| A rebuilt parity never marks its files complete. | 3 of the first 14 seeds fail. |
| A dormant lane expires although the map lists it as whole. | 3 of the first 200 fail. |
| A retraction saves no old bytes. | `a_kill_at_any_crash_point_keeps_every_commit_and_no_part_of_a_later_change` fails. |
| A restarted holder does not wait out its predecessor's grants. | The model of leases catches it, now that it restarts nodes. |
| A promoted learner is taken to hold the owner's unsaved deltas. | Harmless. It is sent them before it is told that it is whole, and nothing counts on it until then. 2,000 seeds pass. |
| A returning copy stays marked as its lane's owner. | Harmless. Its pages are the owner's until the rewind, which clears the mark. 2,000 seeds pass. |

**Wrong guesses.** I first failed every seed in which a replaced holder dropped its pages before its place was whole, and every one in which a holder that was back cost a stripe its last slack. With all the fixes
that was 3% of the seeds. Replay logs could not always catch a holder up: an owner that was new, or was kept from serving, began its log too late. And a holder could not resume beside a dead or an unfinished one. The promises allowed both,
so those two checks asked only about a stripe with nothing else amiss. With layers, the first asks about every stripe.

**What it still excuses.** A directory with one damaged file counts as a failure of all its lanes. So does every place on which two timelines of the map differ, until the next audit.
