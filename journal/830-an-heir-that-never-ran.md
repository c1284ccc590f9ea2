# 830 An heir that never ran

Subject: protocol. State: current.

No epoch is confirmed until its heirs have been heard from, so m holders can prove that a dead heir saved nothing, and the former holder comes back without it.

## The problem

In [800](800-a-separate-check-of-the-vote-and-readiness.md) a paused owner's replacement won its vote just as the store failed. The owner came back and served, the chosen spare died, and so did m holders.
When the store was mended, the change made the living owner a layer below a dead heir. A returning holder skips no layer, so the stripe was one place short, and its keys were lost.

The store is only one way to be late. A controller that dies after the voters have accepted leaves the same change to its successor, hours later. So does a controller that is paused before its swap, or a map that waits in a stalled connection.
And with no delay at all, the spare may have lost its power just before it was chosen.

## Options

|option|verdict|
|---|---|
|A trial write beside each round of votes.|Not built. It narrows one window, and leaves the dead controller.|
|Send a change that has won to the nodes without the store.|Not built. It leaves the dead controller too, and the last resort needs the store's compare-and-swap.|
|Undo the late change in the next version, and send both together.|Not built. Nodes would have to promise never to take the first alone, and a swap that timed out can still land and be announced by another controller.|
|Nominate an heir in one version, and fence in the next.|The second version can be as late.|
|**Let the holders testify that the heir never ran.**|Built. It does not matter why or how late the change came.|

No rule at the controller can tell a change that never reached the dead from one that they acted on. Only the survivors can, and only if the dead could not have acted without them.

## The design

An owner saves nothing in a new epoch until k whole holders have revoked in it. Those revocations used to go out unasked. Now a holder keeps them back until each heir of the stripe has sent it the notice that every holder sends on entering an epoch.
The heir's place is not whole, so the k come from the other k+m-1 places. If m of those have never heard from the heir, no epoch of its time was confirmed. Any failure that the stripe should survive leaves k-1 of them, and k exceeds m.

The testimony must stay true until the next version lands. So it is given only while the stripe is halted, when a node ignores heirs' notices, and it counts only for that epoch. A halt is also the only time at which it is needed: otherwise the place is rebuilt.
A restarted node testifies for heirs that are newer than the map in its state directory. A layer that a return has sealed is never left out, since the returning holder may have taken part of it in.

In the simulator the stripe is halted for 60 to 100 ms, which is the wait for the next heartbeats.

**Cost.** A stripe's writes wait for one more message after a replacement, from the heir to each holder. A data heir must reach those holders anyway, and every write waits for a parity heir.
If a data heir dies before it says anything, the stripe's other lanes now take no writes until it is replaced.

## Wrong guesses

- I first held back only the revocations to a data heir itself, so that the other owners need not wait. But then their epoch is confirmed, and their leases may rest on that heir's grants. A holder that returns without freezing it could help to establish a rival beside such a lease. Stand-ins grant nothing for the same reason.
- For a parity I hoped to need no new rule. But a dead owner could have saved a write with the heir and the other dead parity, on revocations that the survivors had sent unasked.
- Giving the place back first, and dropping the layer in a second step, would have destroyed the former holder's pages if it had begun to take the layer in.

The test with a dead controller found one more fault. Its successor finished the late change, saw that it called a living node silent, and deferred to its author for 30 s. A controller no longer defers because of a change that it has carried itself.

## What is left

A holder that is restarted after it has had the late map can no longer testify. If fewer than m can, the heir counts as a failure of its place, as the map says.

An heir that ran, but that m holders never heard, can still have been a witness of a floor for an owner that reached it. Leaving it out then costs that floor one witness, as its death would.

## Tests

`scripts/late_changes.rs` in the simulator plays an owner and a parity, at 4+2 and 3+2, behind a frozen store and a dead controller. `no_write_is_saved_with_an_heir_that_m_holders_have_not_heard_from` checks the wait.
The known bug is now `a_replacement_that_wins_as_the_store_fails_costs_no_place_however_late_it_lands`.
