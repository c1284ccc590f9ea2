# 3940 Outside trials of rebuilds, sentries and a former standby

Subject: testing. State: current.

A tester who wrote none of this code tried the last changes on real processes, and read the changed tests. No answer was wrong, and nothing was lost unasked. One check of the simulator is looser than it was.

The clusters shared five cores of a machine whose load was 130 to 390, so no time here is a benchmark.

## A former standby's own backup

[The second mend](3900-outside-trials-of-standbys-and-functions.md) holds. The standby had six nodes at 2+1 and 1,000 keys, and its own store was out of reach at the promotion.

|trial|runs|result|
|---|---|---|
|`restore --lost` from the stale backup, which was empty or had older keys, after a promotion or a cancel|5|Refused.|
|`--replace` from it, plain and with `--dry-run`, `--skip-trial`, `--skip-damaged` or `--match`|1 each|Refused, and every key stayed.|
|`--lost` from the old primary's backup, as the refusal advises|2|Every key came back. It needs `--cluster`.|
|`--replace`, and then a loss and `--lost`, once the backup was current|4|Every key came back.|
|A loss, or a power cut, right after a sound promotion|1 each|Every key came back.|
|The store came back empty|1|Refused for want of checkpoints. `--skip-damaged` then left those slots empty, and named them.|

In the stale state, the cluster's summary still advises `restore --lost`, "which loses at most their last 8.6 s of writes". That command is then refused. This was left.

## Rebuilds beside a hot key

This tried [3650](3650-the-slowest-source-paced-the-rebuild.md) on nine nodes at 4+2, with 1.3 GB and two hot keys under closed loops. The twelve runs mixed one death or two, a second death midway, and pauses of sources for 0.2 to 3 s, with and without slack.
Most also had a hot node that stopped for 15 ms in every 30, a limit on repairs, a loopback held to 1.2 or 1.5 Gbit/s, or all nodes on one core.

Every rebuild ended, in 3 to 69 s. All 48 million answers were right, and every scrub was sound. No node passed 347 MiB, where `--memory` was 448 MiB, or once 400. The exact bound was not checked.

With all nodes on one core, keys waited for up to 9 s. The build from before the change had 6.4 s in its one run, so the rig is the likely cause.
Most rebuilds ran far above the aim. Only the longest, on the limited loopback, slowed to about its rate. Nothing outside a node shows that it needs room, so that path is thinly tried.

**A wrong start.** `status` exits with 0 during a repair, so the first three runs took their rebuilds for ended at once. They are not counted.

## Sentries

This tried [3603](3603-a-sentry-checks-on-its-wards.md) on 18 nodes of six hosts, in a debug build. Each node of one host was stopped in turn for 1.7 s.

|cluster|stops|noticed after|
|---|---|---|
|idle, with rests|12|0.35 to 0.52 s|
|idle, without|12|0.38 to 0.55 s|
|3,000 requests a second, with rests, including pairs of nodes, and a host with one dead|8|0.21 to 0.51 s|

There was no verdict in 30 s of idleness, twice, or in 90 s of load. An idle cluster of this size sent 559 packets a second with rests, and 394 without.

## Subscriptions in slices

Three commands of 20,001 names each confirmed every name with the right count, before any message, and then left no gap. Forty clients that hung up within 30 ms of such a command left no channel behind.

## The changed tests

|test|as strict as before?|
|---|---|
|The seeds' audit of sick hosts|**No.** It excuses a trial's 1.5 s and a handover's 0.6 s. Both are narrow, and are known issues with tests. It also gains a span after the trial.|
|`searches_for_relays_do_not_keep_a_network_full`|Stricter in its load, and in that no owner may change. It leaves out a prompt `UNCERTAIN` for a write that its client had given up.|
|The aim of a repair whose clients need room|Yes. It pins the new rule exactly.|
|The restore after a reshape and a loss|Yes. It lists the loss again, as the runbook says, and has one timeout in place of two.|
|The crowds, which now take turns|Yes, with the same sizes and limits.|
|Torture's outside bound on memory|Looser for 5 s after a start, by the lanes that the address last had. The old bound could not be kept before a map arrives.|
|[Held watches](3920-a-held-watch-is-answered-within-a-second.md)|Yes. By reading alone, the code loses no write, and no watch in silence.|
