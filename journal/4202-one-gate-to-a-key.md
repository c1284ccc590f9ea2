# 4202 One gate to a key

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-7. Between `cut-over` and `import --finish`, the source never got some writes of a long script. A set that a script had prolonged was left with one member, and with a list the slot was closed for good.

**Cause.** Locks and journals were checked once, for the slot that a request named. The way back names the first slot of its part, and then reads any key. So it read old values and confirmed them, and its look-up reclaimed a key that the journal still needed.

|option|verdict|
|---|---|
|Have an import's requests wait while any slot of the part is held.|It mends one caller, and holds up other slots' keys.|
|Have `keyspace` check the slot in each look-up.|It knows no slots, and no locks.|
|**Check each key where commands reach it.**|Chosen. No request can name one slot and use another unseen.|

**Fix.** `key_gate.rs` knows the slot's lock and the journal. `TypedKeyspace` asks it for each key, but only in a transaction that began with some slot contested, or that has passed a journal. A list or a count of a lane passes no journal. The evictor asks the same gate, and so can go on beside a journal, where each of its steps used to get `Busy`.
`READ` runs in the slot of its first key, and stops before a key that is held. So it waits in one line only, and holds up no other slot's writes.

**Cost.** Two tests at the start of each transaction, and one at each key.

**Test.** The seeds catch the planted bug `gate-every-key`: see [4203](4203-seeds-that-share-a-lane.md).
