# 2153 The request path is divided

Subject: clients. State: current.

The guards have a crate of their own, waiting has one enum, and a read's short way rests on two words of bits.

**The problem.** Each fix had added a case to one shared function, and few had removed one. A read took the short way only if some 25 conditions in five files held, and to forget a new one could give a wrong answer.

|in `node/src/clients`, `dispatch.rs` and `host.rs`|before|after|
|---|---|---|
|longest function, in lines|268|under 80|
|most fields of a struct|38|16 at most|
|most methods of a trait|33|12 at most|
|flags that say why a request waits|5|one enum|

## The parts

- `client-guard` has all that a node remembers about clients that time out or send again. Code outside it asks whether a library has a `Habit`, and compares no name.
- `step` decides whether a request may be tried, and `step_in_full` tries it. An attempt has its *terms*, which go in, and its *outcome*, which comes out. Before, both were among the 38 fields, and nothing said which was which.
- `CommandHost` is four traits: effects, the view of the node, the scheduler and the guards. Four ways to hold a request became `hold(Hold)`, which also parts a lock from a pause. They had shared a flag, and so a lock had dropped writes as a pause does.

## The word of unusual bits

|option|by reasoning|
|---|---|
|Each feature sets and clears its bit in the connection's word.|It moves the hazard: a forgotten *set* still gives a wrong answer. A session changes in dozens of places.|
|Work the word out after each general request.|Every write would pay for it.|
|**Forget the word at each general request, and work it out for the next lone read.**|Chosen. A write pays one store. The function names every field of the session, so a new field does not compile until it has been judged.|

Only a hangup, a kill and a change of the users alter a session from outside, and each forgets the word. Builds with assertions work it out again at every lone read. The node's word has few bits, each with one setter.

**Tracking** used to close the short way for the whole node as soon as one client turned it on. It is now a bit of that connection. A subscriber to a prefix may fill its cache through any connection, so keys under such prefixes still go the general way.

## How it was checked

The simulator's digests were compared over 1,050 seeds. At first all differed, which looked like a wrong step. But heartbeats carry the size of the clients' buffers, which includes the size of a connection's struct, and padding had made that 24 bytes larger. With that one number set back, all were equal.

**Cost.** Together with tickets and long scripts, which came in at the same time, a request's instructions rose by at most 0.6% at 16 deep, and by 0.4 to 1.6% at 1 deep. This change was not counted by itself.

**Not done.** The guards have hardly fewer lines than before. `DataLane` has over 20 fields, and `LaneHandle::attempt` over 100 lines. Both belong to the write path, which is to be rebuilt. The marks of lost watches stay in `commands`, since they are bytes of a lane.
