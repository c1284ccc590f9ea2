# 3800 WAITAOF asks for a moment, not for a write

Subject: backups. State: current.

Nodes and gateways record the slots that a connection has written to, and ask their present owners whether the backup's moment is later.

**Problem.** A purchase could not wait until it would outlast a power cut. Valkey's `WAITAOF` compares one offset of one
server. Here a connection's writes are in many lanes, which move, and a front or a gateway sends them to other nodes.

| option | why not |
|---|---|
| Keep each write's lane and position, and wait for the segment that has it | Positions mean nothing to the next owner, and a gateway never sees them. |
| Have the controllers run a round, as `stripewell backup` does | A change of the map for each purchase, and one lane that is being rebuilt anywhere would stop all purchases. |
| Wait for every lane of the node | Nothing to record, but wrong at a front and after a move. An heir's rebuild would also hold up its other lanes' purchases. |
| **Record slots, and ask their present owners for a moment** | Chosen. |

An owner already knows a moment, proved by its lease, before which every acknowledged write of its lane is stored,
whoever acknowledged it. So the asker waits until its own replies have left, and then asks "is your lag less than the
time since then?". An age needs no common clock, and a delayed question only asks for more. The owner takes a sixth off
for drift, as leases do. My first guess was 1%, and the simulator's gateway, whose clock is 8% fast, got a false 1 at its fourth
purchase. Nodes and gateways share the record and the question. Nodes send it as a relayed read, so no message is new.

A connection records eight slots exactly, and then groups of 64. A bitmap of all slots would have cost each client
2 KiB. A group can only make it wait for more lanes.

Three ways to a false 1 were found on paper, and each has a script:

- In `SET`, `WAITAOF` as one pipeline, the `SET` is redirected, and the library sends it again after it has read both
  replies. So a wait that follows a refused write says 0 at once.
- A restore or an accepted loss undoes the write, and the lane is then in the backup again. The map's floor for tickets
  already dates each such event, so a wait for an earlier write gets an error. This one goes by the owner's clock.
- A library sends the wait over a new connection. One that has never written waits for all its node's slots.

The wait does not hurry the next segment. That would take it from up to a second to one write of the store, but a busy
cluster would then pay for tens of objects a second on each node. Waiters look again every 50 ms.
