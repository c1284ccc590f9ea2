# 5162 What entries 4800 to 5161 leave open

Subject: testing. State: open.

The leads that have no test yet. [The known issues](../docs/known-issues.md) have the bugs that were shown, and [4700](4700-what-the-fixes-of-0-4-0-leave-open.md) the earlier leads.

## The recorded check

An independent recorder played four short episodes on a release build of c5bf1635, with 78 faults and operator's actions. Three were clean.

In episode 911, a pipeline with no ticket timed out at a gateway as a cut of 7 s began, and its client closed. It ran 26 s later, and undid that client's confirmed writes. That delay fits the seventh resend of a closed socket. Why the gateway let it run is **not traced**, so it may be a known late write or a new one from [5050](5050-claims-keep-an-order-and-drop-nothing.md). One more run of that episode was clean, and so was one with 0.4.0.

The case of zones8-2 could not set itself up in one run of four, and passed the others.

## Seen, and not traced

|area|what|
|---|---|
|hangups|The case of record8-6 failed in one run of three at ff98aba5: one of 71 confirmed writes was undone. It may be k5's race.|
|gateway|In a surge of 300 connections, one `INCR` of redis-py with no package ran six times, in one run of three. With 0.4.0, two ran twice.|
|simulator|20,000 left writes at a nearly full node ended in "node0 is still spinning". The test that met this now has 5,000.|
|simulator|Seed 1405 failed the audit of sick hosts with the new rebuild. Two seeds left a write pending in a partial cut ([4954](4954-what-the-rare-seeds-show.md)). k142 fails on 3 of 40 seeds.|
|simulator|`a_large_host_that_is_late_for_some_seconds…` has a margin of 0.4 s, and failed when each connection took 16 B more.|
|one pod|The hottest key's node refuses requests as short of CPU while its loop is a third busy. A roll call replaces living hosts' parities in the first seconds of loading. A rebuild's own queue has its pod called congested.|
|speed|A calm request takes up to 2% more instructions than before these entries, and [1% to 9% more CPU than in 0.4.0](4852-the-quiet-machine-after-the-fixes.md).|

## Fixes that no new tester has tried

- 5010 and 5011. A silent original still counts in the map's rule, so an heir may be placed beside the two present copies.
- 5060 to 5063, 4906, 4955, 5118 to 5124, and 5159 to 5161.
- The sliced reads of 5155, and the files of own links in 5158.
- The rebuild with skewed clocks, and with several nodes a host on one machine.
- The storm's fix and the controllers' on more than 72 real nodes. A node's first `PUBLISH` now links it to every member.

## From reading

- At the nodes, a script with no key of ioredis or Lettuce can end as uncertain behind a long pop.
- A write with no ticket on a connection whose path is no longer watched could be probed before it runs, which might mend [5125](5125-one-ticket-ends-the-guard-of-its-connection.md).
