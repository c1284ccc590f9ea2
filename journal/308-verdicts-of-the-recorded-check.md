# 308 Verdicts of the recorded check

Subject: testing. State: current.

Each run's counts, and each breach with its cause.

Each run is of the release build, with fresh seeds and two or three episodes at once, on 32 cores that other work kept at a load of 70 to 1,000. Fixes were landing between the runs. Only the first played every kind of episode.

|commit|first seed|episodes|requests|saved writes|episodes with a breach|
|---|---|---|---|---|---|
|624f53b|810000|36|13.5 million|8.1 million|5|
|9d88847|820000|42|13.7 million|8.0 million|2|
|9e445383|830000|14|2.5 million|1.6 million|1|
|780ca520|840000|24|5.5 million|3.5 million|1|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|624f53b|`flips-plain` 810012|P2, P10: reads gave flipped bits.|[275](275-a-read-returned-a-flipped-bit.md), fixed later|
|624f53b|`again` 810016|P31: a second run succeeded with keys missing.|known, and fixed later|
|624f53b|`until` 810015|P31: a slow clock dated the restore.|known, and fixed later|
|624f53b|`distant` 810009|P15: writes stayed refused.|known, and fixed later; the seed then passed|
|624f53b|`pods` 810006|P24: a restart regrouped the pods.|known, and fixed later|
|9d88847|`fork` 820007|P1: 83 keys stayed refused, with two deaths.|a merge of two maps, known, and fixed later; three episodes then passed|
|9d88847|`crashes` 820023|P3: keys were out for 5.3 s.|Probably the machine: one pinned node was slow, and then silent, as the load rose to 1,000. Two more runs of the seed had outages of 0.7 and 2.1 s.|
|9e445383|`clocks` 830012|P2, P14: once fast clocks were right again, new keys expired early, and some fields late.|[309](309-a-floor-that-stays-in-the-future.md), new, and open at that commit|
|780ca520|`until` 840016|P31: a restore kept 1,292 values from after its moment.|Every host's clock was an hour slow for 3 s while a node started, which [343](343-a-node-with-no-good-time-to-go-on-from.md) has fixed since.|

**Torture's stalled rebuild.** `--cold-data 2000 --rate 30000 --state-dirs --seed 11` had once stalled at a load of 400. At 5b934c2 and a load of 100 to 130, three minutes of it passed, with 35 faults. The stall's cause is still unknown.

## Later runs

These had a load of 60 to 120. *First* is the check as it was for d1f111d, with its 24 episodes unchanged. *Present* is the one in `tools/promises`, to which `old-files`, `old-pages`, `old-directory`, `empty-backup`, `copied-backup`, `narrow` and `restore-fork` were added.
Both played every kind of episode at cb5d34dd, where `old-directory` was still part of `old-files`. The first did so again at 47efbc25.

|commit|check|first seed|episodes|requests|saved writes|episodes with a breach|
|---|---|---|---|---|---|---|
|cb5d34dd|first|910000|84|18.0 million|10.3 million|2|
|cb5d34dd|present|920000|68|18.5 million|9.9 million|11|
|47efbc25|first|940000|27|9.7 million|5.6 million|0|
|47efbc25|present|950000|18|3.6 million|2.4 million|2|
|482d68c6|first|960000|12|1.8 million|1.0 million|0|
|432c05c5|present|970000|9|1.6 million|1.1 million|0|
|cba43ab4|first|980000|4|0.5 million|0.3 million|0|
|cba43ab4|present|981000|4|1.4 million|1.0 million|1|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|cb5d34dd|`old-files` 920012|P1, P2, P16: old values, a panic of an heir, and 9,124 of 22,152 keys refused for good.|One host got old files in a pause of 60 ms, and took writes until its next tick. Their deltas seem to have spoiled the parities ([332](332-old-files-under-a-living-node.md)).|
|cb5d34dd|`old-pages` 920002|P1, P2, P16: the same, with 2,381 keys.|The same, with pages and checksums alone. Only the wrong answers were known.|
|47efbc25|`old-files` 950010|P1: 18 keys stayed refused, with two hosts spoiled.|Not proved. The nodes gave up their lanes on waking, but may have been paused within a turn, and finished it on old pages.|
|cb5d34dd|`old-files` 920014|P1, P20: `protected` was said with a directory replaced, and all keys were lost later.|[470](470-protected-with-a-lost-state-directory.md), new, and fixed later; three episodes then passed|
|47efbc25, cba43ab4|`old-files` 950009, 981002|P15: `degraded` for 90 s.|The check's own: since 470 the operator must restart such a node. It now does, once `status` says so.|
|cb5d34dd|`empty-backup` 920003 and 933010, `copied-backup` 920004|P30: `backup` succeeded, and the restore failed on a gap in a log.|Segments that went elsewhere between two surveys were never looked for. New, and fixed by [420](420-a-store-that-was-swapped-for-a-copy.md).|
|cb5d34dd|`copied-backup` 933011 and 933013|P30: the restore gave old values.|Known, and fixed by 420. Seven episodes of the two kinds then passed.|
|cb5d34dd|`two-deaths` 933000, `narrow` 933001 and 933003|P3: 2+2 on four hosts served nothing after two deaths.|known|
|cb5d34dd|`moves` 910017|P3: keys were out for 6.0 s.|A host was cut from one peer, and replaced. Another's pauses then passed for congestion, in which a stalled link keeps no node out, so it got back lanes that it could not serve.|
|cb5d34dd|`flush` 912007|P3: keys were out for 5.5 s.|Probably the machine: a drain passed for congestion, so a pause of 5 s was waited out.|

At cba43ab4, after [332](332-old-files-under-a-living-node.md) had been mended further, three episodes of `old-files` and one of `old-pages` lost nothing and gave no wrong answer. Three of six had lost keys in that way before, so that is little evidence.

**The cases of the known bugs**, but for the four with hundreds of nodes: 118 of 118 passed at cb5d34dd, and 117 at 47efbc25. There one could not set itself up, since `restore --lost` no longer gave up a wholly silent cluster unlisted ([225](225-a-loss-beyond-its-list.md)).
That was mended, and at 432c05c5 all of 95 runs passed, that case among them.

## The last runs

These had a load of 120 to 330, with three to six episodes at once. **No saved write was lost in them, and no answer was wrong.**
At bf5ad024 the first check played all of its 24 kinds for 30 minutes, and the present one all of the 19 that the first lacks. The other runs chose their kinds by what had lately been fixed.

|commit|check|first seed|episodes|requests|saved writes|episodes with a breach|
|---|---|---|---|---|---|---|
|cfeef910|present|1100000|97|20.9 million|13.6 million|2|
|cfeef910|present|1110000|148|26.8 million|16.5 million|3|
|bf5ad024|first|1200000|161|41.7 million|23.9 million|0|
|bf5ad024|present|1300000|76|17.6 million|11.1 million|1|
|bf5ad024|present|1310000|57|13.2 million|7.9 million|5|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|cfeef910|`old-files` 1100045|P15, P25: 22 of 227 stripes refused writes for all of 90 s, beside two empty hosts.|Two stand-ins each kept the host that the other's heir needed. New, and fixed by cff6a619 ([368](368-stand-ins-in-each-others-racks.md)). Two deaths and a restart of the others showed it in 2 of 5 runs before that, and in none of 17 at bf5ad024.|
|cfeef910|`old-pages` 1100073|P16: a node panicked on a packed hash, as it woke on old pages.|Probably it was paused within a request, after that had verified the page ([540](540-a-page-that-changed-was-parsed.md)). New, and open.|
|bf5ad024|`old-files` 1300049|P16: the same.|The same.|
|cfeef910|`narrow` 1110031 and 1110141|P3: 2+2 on four hosts refused keys for 10 to 12 s, until two hosts were back.|known, and open|
|bf5ad024|`narrow` 1310016, 1310028 and 1310052|P3: the same.|The same.|
|cfeef910|`tmpfs` 1110114|P16: a node exited five times.|It was started with no directory on a full tmpfs, and refused to run until there was room. The check allows that refusal of a lone node, but counts it in the log of a `stripewell server`. Neither was changed.|
|bf5ad024|`tmpfs` 1310042 and 1310054|P16: the same, 21 and 37 times. In the first, two hosts' `server` ended too, since none of their nodes could run.|The same.|

**The cases of the known bugs:** 122 of 122 passed at bf5ad024, each in its first run, and the four large ones are among them.
One of those four passes whatever happens. The restart of two pods counts the lanes that are copied, by a reader of the stored map that fails on the fields that have been added since, so it finds "0 of 0". The other three do not judge by the map.
A copy that reads the present format, and fails if it cannot, passed all four too:

|case|result|
|---|---|
|One of four racks dies, among 960 nodes.|Every key was read within 5 s, and the ten pods stayed.|
|A host of 32 nodes stops, among 960 in uneven racks.|Every key was read within 18 s, which includes the reader's timeouts of 8 s at that host.|
|Two pods are restarted.|None of 2,304 lanes was copied.|
|Keys are overwritten in a slow rebuild.|Memory was at most 1.66x.|

**At a10ebb84**, the last change to the system, the first check ran for 23 minutes from seed 1400000. It played all 24 kinds in 99 episodes, with 30.5 million requests and 17.5 million saved writes, and found no breach.

**The simulator** has yet to pass 100,000 seeds in a row.

|commit|first seed|seeds|failed|
|---|---|---|---|
|bf5ad024|5000000|25,000|none|
|1cea7428|6000000|55,000|6045791, by an error of the oracle ([520](520-a-flip-in-unused-bytes-counted-as-a-failure.md))|
|3b11cc3d|7000000|40,000|7033588, by another error of the oracle ([561](561-two-copies-of-a-lane-taken-for-one.md))|

**An hour of torture** passed at 1cea7428 (`--state-dirs --seed 641101`), with 3,049 faults and 24.8 million answers. The fullest node took 94% of its bound on memory.

## At 11a875fd

These ran at a load of 30 to 130. **No episode had a breach**, and none was run twice.

|check|first seeds|episodes|requests|saved writes|
|---|---|---|---|---|
|first, all 24 kinds for 30 minutes|1500000|134|40.3 million|23.6 million|
|present, 11 kinds|1600000, 1620000, 1630000|30|11.1 million|6.3 million|
|present, with three kinds added for this run|1610000|7|7.9 million|3.2 million|

The 11 were chosen by what had changed: a full tmpfs, old files, returns, full nodes, racks and a store that is set back. `narrow`, whose breach of P3 is still open, was not among them.
Two of the added kinds fill a cluster with state directories to its `--memory`, and kill three or four hosts under load. The third stops etcd while hosts fail, and `status` must then list no lost slots with at most m hosts out.

The longest outage was 8.8 s, in `cuts` 1500108. The check allows that only on lossy links, and keeps no record of an episode that passes. No other took over 3.8 s.
The three seeds of `tmpfs` that had broken P16 passed too. In each, nodes said that they were waiting for room ([513](513-no-start-on-a-full-tmpfs.md)).

**The cases of the known bugs:** 122 of 122 passed, each in its first run. So did the copy of the restart of two pods that reads the present map: the pods stayed, and one of 2,304 lanes was copied.

**An hour of torture** passed (`--state-dirs --seed 741101`), with 2,736 faults and 21.2 million answers. The fullest node took 95% of its bound on memory.

**The simulator** played 70,000 seeds from 8100000, and two failed. Neither lost a write or answered wrongly, and each has an entry: 8109594 ([564](564-a-lag-that-was-only-shown.md)) and 8143566 ([566](566-a-restore-waits-for-a-lost-stripe.md)).

## At 3393b180

These ran at a load of 90 to 310. **No saved write was lost in them, and no answer was wrong.** The first two rows are of a first version of [522](522-a-forgotten-move-and-a-narrow-code.md).
The present check now has `uneven-reject`, `uneven-drop`, `most-down`, `dwindle` and `dwindle-fast`, all for narrow codes. The last two commits ran with debug assertions.

|commit|check|first seeds|episodes|requests|saved writes|episodes with a breach|
|---|---|---|---|---|---|---|
|0694fb94|first, on narrow codes|1700000|14|||1|
|0694fb94|present, the new kinds|1710000|29|||13|
|3393b180|first, all 24 kinds for 30 minutes|1800000|127|37.6 million|22.0 million|0|
|3393b180|first, `moves` again|1700007|1|0.3 million|0.2 million|0|
|3393b180|present, six seeds again, and 16 kinds|1710000, 1810000, 1820000|40|8.5 million|5.1 million|4|
|bd00958f|present, forks of narrow codes|1830000, 1840000, and 1820008 twice|38|7.1 million|4.4 million|2|
|69f8095b|first, 10 kinds|1870000|29|6.0 million|3.4 million|0|
|69f8095b|present, 5 kinds|1860000, and 1820008|9|1.8 million|1.1 million|0|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|0694fb94|`moves` 1700007|P3: keys were out for 12 s.|Not proved. The load was 200. At 3393b180 and a load of 110, the longest outage was 1.2 s.|
|0694fb94|`uneven-reject`, nine times|P15, and in some P1 and P3: slots stayed refused.|The sides were never merged ([588](588-a-narrow-fork-that-was-never-merged.md)).|
|0694fb94|`dwindle` and `dwindle-fast`, three times|P1, P3, P15: slots stayed refused.|Hosts that had been replaced still had votes (522).|
|0694fb94|`dwindle` 1710101|P3, P15: a rebuild crawled.|Not proved. The load was 200. The seed passed at 3393b180 and a load of 120.|
|3393b180|`dwindle` 1710106, 1810003 and 1820014|P3: keys were out for 8 s, until hosts were back.|Two of the last four hosts died at 2+2. Known, and open.|
|3393b180|`dwindle` 1710106|P22: four nodes took 234 MiB for 22 MiB.|Each had 409 small lanes ([590](590-a-lane-costs-more-than-its-pages.md)). New, and open. 11a875fd took 228 MiB.|
|3393b180, bd00958f|`uneven-reject` 1820008|P1, P3, P15: half of the keys or more stayed refused.|[591](591-the-lesser-sides-map-was-written-back.md), new, and fixed by 69f8095b. At 11a875fd the seed lost writes.|

In the episodes of `dwindle` and `dwindle-fast` that passed, no double death at 2+2 kept a key out for more than 0.5 s. In the first check no outage took over 2.1 s.

**The cases of the known bugs:** 122 of 122 passed at 3393b180, each in its first run. So did the copy of the restart of two pods that reads the present map: the pods stayed, and none of 2,304 lanes was copied.

**A review of the merge** found two ways for both sides of a narrow fork to save writes, and scripts in the simulator showed both. No episode had found them. They are in 588, and were fixed by bd00958f.

**The simulator** played 15,000 seeds from 9300000 at 3393b180, and none failed. At bd00958f, 9402398 failed among 7,500, and was fixed ([523](523-a-node-that-was-back-was-called-unheard.md)). At 69f8095b, two failed among 100,000 from 9500000: 9503686 ([592](592-a-stand-in-that-was-never-rebuilt.md)) and 9580476 ([593](593-a-stripe-that-was-called-beyond-repair.md)).

**An hour of torture** passed at 3393b180 (`--state-dirs --seed 851101`), with 2,828 faults and 22.3 million answers. The fullest node took 96% of its bound on memory.

## At 8d1c0a83

These ran at a load of 40 to 290. **No saved write was lost in them, and no answer was wrong.** The present check now has `held-back` and `relisted`.

|commit|check|first seeds|episodes|requests|episodes with a breach|
|---|---|---|---|---|---|
|4d83a49e|first, for 20 minutes|1900000|50|16.6 million|0|
|4d83a49e|present|1911000, 1920000|51|10.0 million|0|
|54a5f242|present|1940000, 1950000|67|18.1 million|3|
|0e7ae2fa|present, forks|1960000|13|2.6 million|0|
|8d1c0a83|first, all 24 kinds for 30 minutes|2000000|131|39.9 million|0|
|8d1c0a83|present|2100000, 2200000|78|20.5 million|3|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|54a5f242|`old-files` 1950024|P16: a node aborted.|It read a delta of an old log ([645](645-a-delta-of-an-old-log.md)).|
|54a5f242|`held-back` 1940014 and 1940029|P22: memory.|The new episode did not count its own values as data. It does now.|
|8d1c0a83|`uneven-drop` 2100005|P1, P3, P15: 676 keys stayed refused.|[670](670-a-move-that-only-the-lesser-side-ended.md), new, and open.|
|8d1c0a83|`dwindle` 2100006 and 2100066|P3: keys were out for 8 s.|Two of the last four hosts died at 2+2. Known, and open.|

Two of the 78, `again` 2100023 and 2100053, could not be played: `status` did not yet show the restore that had just begun. In the first check at 8d1c0a83, the longest outage was 4.8 s.

**The cases of the known bugs:** 122 of 122 passed at 8d1c0a83, each in its first run.

**Reviews** found what no episode had: ways to lose writes in forks of a narrow code (594, 595, 640, 641, 668, 669), in restores beside a store that is set back (610, 620, 635, 650), and wrong answers from an old log (645). All were fixed.
Only narrow codes have changed since 8d1c0a83, by 667 to 669. With those, the first check passed 25 episodes of 25 at 2+2, from seed 2300000, and two of 3,000 seeds from 23000000 ended in the wait below.

**The simulator does not pass 100,000 seeds.** At least one in 10,000 fails, nearly all because a narrow stripe waits for nodes that the simulator's operator neither restarts nor drains ([594](594-a-node-that-voted-twice.md)).

|commit|first seed|seeds|failed|
|---|---|---|---|
|f99dd13b|10000000|40,000|10036894 ([625](625-a-checkpoint-set-the-lag-back.md))|
|0e7ae2fa|10900000|stopped after about 45,000|10916354 ([627](627-a-timeline-that-nothing-remembered.md)), 10931316 ([628](628-keys-that-were-read-were-called-refused.md)), and three that were stuck, of which two were traced to that wait|
|f1967028|11100000|40,000|11109983 ([629](629-a-place-went-back-to-an-ended-process.md)), and three that waited|
|8d1c0a83|12000000|stopped after about 30,000|four that waited|

In a shorter sweep, 11210247 failed by a fault of the simulator's own. It judged `status` by a map that the store had lost before any process had read it. That check is unchanged.
