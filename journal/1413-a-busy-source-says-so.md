# 1413 A busy source says so

Subject: rebuilding. Kind: bug. State: current.

A node tells its peers how long its clients hold its thread, so that they do not take that wait for a full link.

**Found by** a tester of the core under stress (a model), as stress-2. After [1403](1403-a-floor-under-every-rebuild.md), its rebuild beside one survivor that ran scripts still took 11 to 13 s in three runs of four, where an idle one takes about 1.5 s.

**Why 1403 seemed to have fixed it.** It was measured beside builds. There every node waits for cores, and [so allows for delay](1060-a-rebuild-on-shared-cores.md) anyway: nine runs of ours took 2.2 to 3 s. With a real-time priority, which stands in for a quiet machine, five took 3.6 to 15 s.

**Cause.** We logged one heir's window at every tick. The busy source answered pings in 5 to 9 ms, against a target of 5.6 ms, and the window stayed at one span for ten seconds. Each remedy missed:

- The trial without rests ran with a window of one span, which the slow pings kept from growing. It gained too little.
- Those pings also counted as a queue, so there was no second trial.
- A target rises only if every round for 0.8 s is tight. Rounds that did not ask the busy source broke that.

## The fix

No observer can tell a source's turn from a queue on its link. The source can. It times the part of each turn that goes to clients. If that has reached 0.5 ms in each of the last two ticks, it sends the time with its answers to pings.
The heir allows that one path three such turns more. An heir counts its own such turns as waits for a core.

|option|verdict|
|---|---|
|Report the whole turn|Not built. A repair lengthens turns itself, and so would raise its own target.|
|A trial with a larger window too|Not built. 1403 found that heirs on one link mistake each other's share for a gain.|
|**Report the clients' part**|1.5 to 2.9 s in six runs with a real-time priority, with scripts of 4,000 to 30,000 steps.|

**Cost.** A queue on the busy node's own link can be three of its turns long before heirs yield. Its clients already wait about as long for its thread. There is one new message in protocol version 3. A node of 0.2.0 does not send it, and slows a rebuild as before.

**Tests.** `a_source_whose_turns_are_all_long_is_not_taken_for_a_full_link`, `only_long_turns_that_recur_and_that_go_to_clients_are_reported`.
