# 1608 An old lease and a new clock

Subject: protocol. Kind: bug. State: current.

A write that stores nothing because its expiry has passed now needs a lease from after that expiry.

**Found by** the simulator, as seed 97000430. It was the one history in this round's sweeps that was not linearizable.

**How it showed.** An owner was cut off, and held an `HSETEX` whose `PXAT` was a second ahead. The lane got a new owner, where another client created the same field before that time. After 1.5 s the old owner answered the `HSETEX` with 1.
No order explains that. Before the other write, the field would already have existed. After it, the field would be gone, but it was still read.

**Cause.** A request may run if the lease held at any moment since it arrived. That is right for a read, and a write is fenced by its parities. But each try takes the present time of day. At the last try the expiry had passed, so the command only removed a field that the old pages lacked. It changed nothing, and so met no fence. It had combined the keys of one moment with the clock of a later one.

`RESTORE` with `ABSTTL` had the same mistake. `SET` stores its value even if that has expired, and `EXPIRE` on a missing key answers alike at any time. A read of an expired key saves its removal, or has witnesses keep the time.

|option|verdict|
|---|---|
|Store the expired value, as `SET` does.|It would change the events and counts of plain use.|
|Ask for a new lease at each try.|A grant can be late too, so the gap only gets shorter.|
|Run each request at the time of its arrival.|A lane's time would go back and forth, and held writes would expire early.|
|**Ask for a lease since the expiry.**|Built. The two commands tell the node which expiry they have relied on.|

**Test.** `a_write_whose_expiry_passes_while_it_waits_is_confirmed_only_by_the_lanes_owner`.

**Cost.** Two stores and a comparison for each transaction.
