# 4208 A frozen client kept its snapshot

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-9. A client stopped reading while its long script ran. Some megabytes later, the lane's writes and scans got no answer, and its keys no longer expired.

**Cause.** The script's locks lapsed after 3 s, but its session kept the snapshot. And they lapsed only if some request waited for them.

**Fix.** The snapshot ends with the locks (`RunningScript`), and the node looks for stalled locks every second. The script starts again if its client reads on.

**Also.** Such a script could be given up after the node had stopped winding scripts down. By reading, its coroutine would then have kept the node from sleeping.

**Test.** `a_stalled_script_loses_its_snapshot_with_its_locks_and_starts_again`.
