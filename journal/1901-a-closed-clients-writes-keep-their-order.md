# 1901 A closed client's writes keep their order

Subject: clients. Kind: bug. State: open.

Reserving a closed client's keys let its writes run in their order, but doubled and lost others, and was taken out.

The code and tests that follow are in 4e396373, and no longer in the tree.

**Found** by the project itself, as what [1651](1651-a-wait-for-a-lock-had-no-age.md) had left, and by a tester of large values (a model), as values-1.

**How it showed.** With no fault, a write waited for another client's lock, or behind its own connection's long read. If its client closed after 0.2 s, it was dropped. If the client closed sooner, it ran late and could undo that client's next write. Valkey runs it, in its order.

**The cause.** The node guessed from the time of the close whether the client had timed out or wanted no reply. Either guess harms the other client.

**The fix** needs no guess. At the close, the node reserves the keys that the connection's remaining input may write. Other clients' reads and writes of those keys wait, so to them the writes came before the close. A script reserves its slot, and a flush everything. A key that the user has no right to is not reserved.
Reservations go in their order, and a request that waits for one gives up its claims on locks, so nothing deadlocks. One lapses 3 s after a long request last held its client up. `CLIENT PAUSE`, a broken path and unread input leave the old rule in force.

**A wrong guess.** The first build ended a reservation when its last write had run. A read was then ordered before that write, which was still unsaved. Reads now look back past no write while any reservation exists.

|option|why it lost, by reasoning|
|---|---|
|Reserve whole slots.|Each pipeline that timed out behind one would reserve more, until the node stood still.|
|Reserve from when the request begins to wait.|One `KEYS` on a shared connection would hold up other clients' writes.|
|Drop the write only if its key has been written since it arrived.|A healthy client would lose its increment of a shared counter.|

**Cost.** A reserved key cannot be read until the long request ends, as in Valkey. A write that has timed out behind a lock now takes effect, so the repeat of redis-py, go-redis or Jedis gets `UNCERTAIN`, and each try of a client that names no library counts. Every request pays one more branch, which was not measured.

**Three regressions** were found by a tester of this fix (a model).

|find|how it showed|now|
|---|---|---|
|tried-clients-1|ioredis with a socket timeout counted one write 4 to 6 times.|After a wait of 0.2 s, nothing is reserved for a named library whose repeats the node does not refuse, nor for a gateway, whose clients it cannot see.|
|tried-clients-2|A close that was 0.2 s late let the write undo the next, 24 times of 24.|Nor is anything reserved then if a key may have been written during the wait. So the last option above is in force after all, with its cost.|
|tried-clients-3|A script with no keys neither reserved nor waited.|It counts as a flush does.|

**What is left.** Where nothing is reserved, a healthy client's write is dropped as before. That includes a pipeline of over 65,536 words. It is a known issue.

**Tests.** Those of `last_writes.rs`, and `a_write_behind_a_long_request_undoes_nothing_if_its_client_has_closed_at_once`.

## Why it was taken out

With those mends the tester's three scripts passed. But they gave back much of the gain, one went by a library's name, and no tester had seen them. At a gateway, a client that closed within 0.2 s still undid its next write (tried-clients-6). Both known issues stay.
