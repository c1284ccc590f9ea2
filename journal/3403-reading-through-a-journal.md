# 3403 Reading through a journal

Subject: clients. State: current.

A journal that cannot be applied to its lane is applied to a private view, and its slot is read from that.

## The problem

A [long script](2400-a-long-script-runs-on-a-fork.md) is answered once its journal is saved. If its stripe then refused writes, or the cluster was full, the journal stayed, and its slot could not even be read. That broke the promise that every key is served through m failures. It was also the cause of four of the last seven seeds that failed.

## The options

|option|verdict|
|---|---|
|Answer the script only once the journal is applied.|The half-applied lane is just as unreadable.|
|Apply the effects on a read's own keys, in its transaction, and roll them back.|Each read would decode the whole journal. It also needs room in the lane, which is what is lacking.|
|Run each read as a long script, whose fork applies the journal first.|No new state, but a read would take as long as the journal, and a node runs one at a time.|
|Copy the whole lane, as a backup's reader does.|Hundreds of megabytes, and a stand-in may have no room for its pages.|
|**Keep only the pages that the journal changes.**|Chosen.|

I first thought that the view needed a snapshot under it. But a lane that can save nothing does not change, so the view only notes the lane's position, and is thrown away if that moves.

The view lies under the keyspace, so every command, script, scan and count works on it unchanged. A request that writes is refused. One that only meets an expired key runs again at a floor that witnesses keep, as in any lane that can save nothing. A long script takes its snapshot of the view itself.

The test of that floor found an older deadlock. A journal's step waited for a floor that was ahead of the clock, as any write does, and the purge that ends such a floor waited for the journal. Its steps now pass the floor.

## Limits

- In a full lane, each deletion in another slot makes the view start again. Steady deletions could keep it from ending, but they also make the room that the journal needs.
- The view is not in the ledger. It has the pages that the script's fork had written, so it is no larger than that was allowed to be.
- A full cluster still refuses the slot's writes, deletions too, now with `OOM`. One of 1,700 seeds failed by that. The journal's steps would need a claim that may go beyond the overdraft, which is a change of the stripe's protocol.
- An heir applies the journal, or builds the view, from cold pages. A tester (a model) stopped the owner just as a script of 200,000 `SET`s was answered, with repairs held to 256 KiB a second. The slot was out for over 25 s with no spare host, and 6.3 s with one. Each batch now asks for all its keys' pages together, which gave 11.4 and 4.7 s, once each. On a later build the tester saw no gain: over 25 s and 6.5 s again, and about the lane's size over the rate. So the heir still waits for the rebuild, and the cause is open. Members of one large collection are fetched in turn in any case.

**Tests.** `a_slot_is_read_though_its_journal_is_left_in_a_stripe_that_refuses_writes` and `a_key_that_a_view_has_shown_expired_stays_so_once_the_journal_is_applied`.
