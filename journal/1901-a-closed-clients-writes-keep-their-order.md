# 1901 A closed client's writes keep their order

Subject: clients. State: current.

If a client closes while a long request holds its writes up, they run, and later requests for their keys wait for them.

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

**Cost.** A reserved key cannot be read until the long request ends, as in Valkey. A write that has timed out behind a lock now takes effect, so the repeat of redis-py, go-redis or Jedis gets `UNCERTAIN`, and that of another library counts twice, as in Valkey. So can such a write overtake one that its client makes *before* it closes. Every request pays one more branch, which was not measured.

**What is left.** A pipeline of over 65,536 words is not parsed, and a gateway drops what it has yet to send. Both are known issues.

**Tests.** Those of `last_writes.rs`, and `a_write_behind_a_long_request_undoes_nothing_if_its_client_has_closed_at_once`.
