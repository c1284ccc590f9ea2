# 564 A lag that was only shown

Subject: backups. Kind: bug. State: current.

After a move, the former owner's report aged until the new owner's next. A node now reports once it has copied a lane.

**How it showed.** Seed 8109594 fails with "it was 818ms behind in a calm", where the limit is 465 ms.

| Time | Lane 0.0 |
|---|---|
| 24.55 s | Its owner reports a lag of 57 ms. |
| 24.81 s | It moves, because that node is slow. |
| 24.99 s | The check begins. |
| 25.30 s | The new owner reports, and leaves the lane out, as it does not yet count as copied. |
| 25.39 s | It does by now. From here on, its owner's own figure is at most 203 ms at each step of the check. |
| 26.19 s | `status` shows 818 ms, and the owner's figure is 142 ms. |
| 26.22 s | The new owner reports again, and `status` shows 179 ms. |

**Cause.** The controller keeps a lane's last report, here the former owner's, and adds its age beyond one second. The seed's clocks run about 8% fast, which makes up the rest.
A node did not report early when it had copied a lane, so the figure grew for up to a second more. It erred on the safe side.

The backup itself kept up. In a replay that read every key from the store at each step, none lacked a write older than the limit, or from 25.39 s on, older than 250 ms.

**Fix.** A node reports at the first tick at which a lane counts as copied, so within 100 ms.

**Cost.** One more report for each tick in which that happens to some lane.

The check is unchanged. It reads `status` from its second second on, and so expects a moved lane to be in the first report, which is more than [the promise](../docs/promises.md#7-a-backup-is-at-most-2-s-behind) says.
But to wait for the copy would let a slow copy pass, and the figure was indeed too high when the lane was calm.

**Test.** `status_shows_a_lanes_lag_as_soon_as_its_new_owner_has_copied_it`, in which `status` showed 2,425 ms without the fix. The seed passes.
