# 2352 A restart with no controller

Subject: failures. State: current.

A restarted node that no controller admits takes its lanes back by a version of the map that its peers vote on, as they already do to reopen a reshape's slots.

## The problem

With two members of etcd stopped, or every controller, one host's processes were restarted on their state directories. From then on 27 to 52% of writes and 5 to 9% of reads failed, in four runs, until etcd was back. No byte was missing.

A restarted process is a new member with a new id. Its admission and the return of its lanes are a version of the map, which only a controller proposes, and only if it can store it.

## The options

1. **Keep the id.** The map would not change at all. But an id names one process everywhere. Two ids have one stream, whose offsets and unacknowledged frames die with the process, and a peer that meets older offsets takes that for a rollback. Grants of leases are forgotten too. And an owner that resumes must cut its lane, which takes a new incarnation, and those are versions of the map. Each of these would need a second counter beside the one that it has. That is a new protocol, for one case.
2. **Let controllers go on without their store.** The voters already decide each version, and the store only records it. That mends the loss of etcd with the whole planner at hand, failovers included, but not the loss of the controllers. The last resort and the guard against old directories both lean on the store's compare-and-swap, and would have to be kept out of it.
3. **Let the nodes vote one narrow kind of version.** [A reshape's reopening](1082-nodes-reopen-closed-slots.md) has the proposer, the messages, and the way in which controllers later adopt the result. This is the choice. The second is worth building afterwards, since it also repairs real deaths.

## The design

A **succession** is a pure function in `cluster`, of a map and of what a restarted node reports: its profile, its `vote_id` and its kept lanes with their origins.

- It applies only to the member with the same `vote_id`, host and client address.
- It admits the new id in that member's pod and role, and calls the old id dead.
- It gives the new id each place whose holder is still that member, is whole, has no layers, and has the origin that the node has kept. Each gets a new incarnation, in a new epoch of its stripe. That is the resumption which the planner makes today, and the planner should call the same function.
- It does nothing else. It chooses no heir, drops no layer, ends no halt, and leaves a stripe alone that is closed or moving.

The steps are these:

1. A node that has recovered a map, and is not admitted within 2 s, dials a few members that share a stripe with it. Today a non-member gets no link, so this is a single request and its answer, on a connection of its own. It carries the report.
2. A member that has itself had no word from a controller that can store, for as long, becomes the proposer. It holds the vote as in a reopening: it finishes any change that voters have accepted, and otherwise proposes the succession. The nodes of one host are best batched in one version.
3. It sends the restarted node the new map. From there on everything is as after a controller's version: fence, cut, revocation, and the check that the pages are not old.

## What makes it safe, and what has to be shown

- **No judgement of death is needed.** The directory's lock shows that the old process has ended. If a copy gets past that, the new incarnation fences the old one, as after a false death.
- **The map cannot fork**, since this is the same vote. The exception is the one that a controller's members file guards against: directories that come back after their loss was accepted look like a majority. No controller is there to refuse them. So only voters that are running members may count, and not those that have been restarted. A restart of most of the cluster then still waits for a controller. That is right, since nothing else can tell it from the dangerous case.
- **The last resort** must learn of such a version. It needs an answer from every member, so the reopening's rule carries over: the proposer grants its own proposal before it asks anyone else.
- **A dropped id must not return.** The id is new, and a succession is never applied to one that the proposer's links have forgotten.
- **Several such versions may follow each other** before a controller sees any. Controllers already take a later map whole from a node. The simulator's oracle accepts a version made by nodes only above closed stripes, and has to accept these.

The simulator needs restarts while all controllers are down, in a split, and beside a controller that comes back in mid-vote. Its planted bugs should be a succession that skips the origin, and one that counts restarted voters.

It needs protocol version 4 on every voter, and no new stored format.

## As built

The design held, with these differences:

- **A member does not ask whether controllers are at work.** It cannot know that of their store. It holds a vote only if a succession would resume some place. Under a working controller, a dead holder's places have heirs after 0.25 s, so nothing is left to resume. The wait could therefore be 1 s, which is within the time that a node holds a request.
- **A move in the stripe ends, and its batch of a reshape is cancelled,** as in the planner. To leave such stripes alone would have kept their writes out. During a restore there is no succession at all, since a restore must note each new holder.
- **The planner does not call the same function.** Its resumption is the case of one layer in `give_back`, and to split that off would have given the planner two ways to do one thing.
- **Neither of the two planted bugs was built.** A restarted voter has no link, so there is no line of code that could count it: a script shows that five restarts of eight change nothing. A holder that lacks the pages of its origin is already caught by its own node. The two bugs that are planted are those of the vote: a proposer that does not finish an accepted change, and one that needs no majority. Each forks the map in a script of a succession.
- The petition goes on a connection whose preamble names no node. Release 0.3.0 takes that for a misdirected dial, so only the member that is asked needs version 4.

With two of etcd's three members stopped and one host of nine restarted, 86% of requests were good from 8 s on before this change, and all of them after it, in one run each.
In the simulator the host has its places back within 1.4 s. Of the first 1,000 seeds, 180 had a member answer a petition, and none broke a promise of safety.

**The design had a hole, which a seed found.** A petition can outlive its process. If a later process on the same directory had been admitted meanwhile, the member took that one for the predecessor, called it dead, and gave its places to the process that had ended. The directory's lock says only that two processes did not run at once, and not which came first.
A place is now resumed only if its incarnation is in the petitioner's own map. A member that can do nothing for a petitioner sends it the map, so that it can ask again.

**It takes up to 5 s just after the controllers have fallen silent.** A node notices that after 3 s, and then gives no vote for a second, in case its own memory has been set back. The first script met exactly that second.

**Not mended:** a place that already had an heir or a stand-in when the controllers went, an unfinished heir or a recorder that restarts, and a real death. Those need the planner, which is the second option above.
