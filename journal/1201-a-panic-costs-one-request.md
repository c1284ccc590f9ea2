# 1201 A panic costs one request

Subject: failures. State: current.

A panic in a command or in maintenance rolls back one transaction, where it used to end the owner and then each heir.

**Who found it.** A tester of sliced commands (a model), as slices-3.

**How it showed.** Twelve hosts at 6+2 had no state directories. After the malformed union of [1200](1200-a-cursor-that-survives-packing.md), the owner and its heirs died about a second apart. That was sooner than their other lanes were rebuilt, so one stripe lost three, and 93 to 192 of 32,000 other keys were gone for good.

**Cause.** Every panic ended the process, on the ground that parity covers a dead node. That holds only for deaths that are independent. An heir decodes the same bytes, runs the same compaction, and gets the client's retry.

## The fix

|option|verdict|
|---|---|
|Run no compaction in a new heir until the cluster is protected.|No. It slows the deaths down, and a client's retry still kills each heir.|
|Catch the panic, and close the whole lane.|No. One bad request would then take thousands of sound keys away, and the bad key could not be deleted.|
|Catch the panic, and roll back its transaction.|Chosen. No delta leaves before a commit, so the lane is then as it was.|

Release builds now unwind. The crate `containment` marks two kinds of region, and the innermost decides.

- `contain` is around a request, a transaction's body, and the short way of a read. After a panic in a transaction, the free map is dropped and surveyed again, since it may be half changed. The lane is also audited ([1202](1202-sets-that-were-saved-out-of-order.md)).
- `exempt` is around every call into the stripe protocol, which has nothing to roll back to. A panic there still ends the process. Offsets are checked before they get that far, so a wild one counts as the keyspace's.

The client gets `ERR` and not `TRYAGAIN`, which it would repeat. A panic between two transactions may follow a commit, so it gets `UNCERTAIN`, and its connection is closed. Maintenance rests for 5 s after a panic. `status` shows the count of panics and the lanes that rest, from a new field of protocol version 3.

Tests and the simulator contain nothing unless they have planted a panic, so that every other panic still fails them.

**Not covered.** An endless loop, a stack overflow and a failed allocation are no panics.

**Cost.** Unwinding tables in the program, and two writes of a thread-local flag for each access to a lane. The time was not measured.

## Tests

Panics are planted by a key's name, so they follow the key to its heir. The simulator has `a_request_that_panics_is_rolled_back_however_often_it_is_repeated` and three more in `scripts/panics.rs`. Real processes have `panics_in_commands_and_in_maintenance_end_no_node` and `a_panic_in_the_stripe_protocol_ends_its_node`.
