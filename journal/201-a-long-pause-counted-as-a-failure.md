# 201 A long pause counted as a failure

Subject: failures. Kind: bug. State: current.

Witnesses keep what cannot be saved, and no timer drops a layer.

**How it showed.** On eight hosts at 6+2, two paused for 14 s and one died: 2 to 4% of the keys were lost. With four racks, no number of hosts
helped. For the first 10 s of any absence, expired keys were unreadable, and so were the last writes of a dead owner beside an absent parity.

**Cause.** With no spare host a stripe can save nothing, since the absent holder would come back without it. But two kinds of read needed a
write: of a key that has expired, and of a cut's last deltas. So after 10 s a timer dropped the absent holder's layers, and it freed its intact pages.

**Fix.** The timer is gone. What cannot be saved is kept by *witnesses*, the stripe's other holders (`stripe/src/owner/witness.rs`).
It is Paxos, with the owner's incarnation as the ballot.

|rule|without it|
|---|---|
|An owner shows an unsaved cut only once fewer than k places lack it.|A write is shown, and vanishes.|
|A takeover hears k whole places, and takes the longest tail of the latest author.|The heir and P die, and Q comes back without the write.|
|A new holder is whole only when every owner has told it its tail and floor.|Rebuilds and moves wear the quorum away.|
|Beside a vacant parity, owners retract their unsaved writes.|`EXEC` cannot look back, and waits for ever.|
|A read that meets an expired key has a floor on the time witnessed, with the tail, and runs at that time.|A retracted `PERSIST` comes back, and the key with it.|
|No owner's time is before its floor.|A slower clock brings the key back.|
|A witness raises its floor no further than its own clock.|One wrong clock holds the stripe in the future.|

A position or a floor in the map would not do: the map has no room for the deltas, and a store that is set back forgets it.

**Cost.**

- A takeover sends about 4k more small messages. The messages between nodes and a log's header have changed.
- With no spare host, writes are refused from half a second after a parity falls silent. They used to be held for 1.5 s.
- Expired keys are not freed while nothing can be saved, and a read of one takes a round trip.
- If several clocks of a stalled stripe are ahead, a lane's floor is too. The keys that it has then expire by that time, until [the floor is released](309-a-floor-that-stays-in-the-future.md).
- **With k at most m, as at 2+2, k absent holders and no spare host stop reads too**, until one host is back or added. `status` says so.
  The absent holders are k places, so they must be able to go on by themselves if the others fail. The others cannot tell that from being cut off,
  and if they served as well, their reads could be stale. One of the two halves must wait, and only waiting here loses nothing. The timer chose the other, and lost data.

**What was tried for those narrow codes.** Let A and B be the holders that are left at 2+2, and C and D the absent ones. Two histories look the same to each pair:

1. C and D have died. Promise 3 has A and B answer reads.
2. The pairs are cut apart. A and B cannot tell that from the first, and answer reads. C and D cannot tell it from the death of A and B, after which they must go on once hosts are added, and they save a write. The next read at A is stale.

So no rule among the holders alone serves both, and a third party must choose.

|attempt|outcome|
|---|---|
|Count the lease's quorum without the provisional places.|Built. An owner then holds a lease with no place in common with the k that can revoke it, which is the second history. `vacancies_lower_the_quorum_only_once_their_layers_are_given_up` catches it, though the random adversary did not.|
|Drop the layers of nodes whose ports are closed.|A firewall closes ports too, and that [lost data](203-a-refusal-was-taken-for-a-death.md).|
|Take a successor on the port for proof.|Nothing is gained: it is a spare host, and the stripe is then rebuilt.|
|Let C and D come back only beside A or B.|No read is stale, but two pauses and two deaths then keep every key out until an operator vouches. That trades an outage which a new host ends for one which it does not.|
|A lease from a controller, through the store.|Not built, and not shown to be impossible. It is not enough by itself. A stand-in must show its cut's last deltas, and an owner its floors, and C and D must later find both. So the store would have to be a witness too, and a store that is set back would undo what was shown.|

**Tests.** `with_no_spare_host_a_paused_node_is_waited_for_however_long`, `a_key_that_expired_with_no_write_stays_gone_under_slower_clocks`,
and `stripe/tests/races/witnesses.rs`, which plants a breach of each rule. The simulator no longer excuses a node that was given up, or an expired key in a halt.
`known_bug_a_narrow_code_with_no_spare_host_serves_nothing_after_k_deaths` shows the last of the costs.
