# 2704 Edits, surveys and restores against Valkey

Subject: failures. State: current.

Five million answers of real clusters matched Valkey's, through kills, expiry, a full memory and restores.

This tried to break the [edits of compressed values](2751-editing-a-compressed-value.md), the survey in the heap's order, and a restore's shared reads.
One client sent the same commands to Valkey 9.1 and to seven nodes at 3+2, with debug assertions on, and compared every answer.

|what was tried|how|
|---|---|
|edits|Hashes, sets, sorted sets, lists and strings, of which one in a hundred was large. Counters changed their length, fields repeated each other or had expiries, and scripts and transactions used two hashes.|
|lanes|1, 2 and the default 56 stripes. One run had 1.2 million keys in three lanes, and one had all its keys in two slots.|
|surveys|One or two nodes were killed and wiped, or restarted, or all were restarted. Right after that, 500 of 1,000 keys that were soon to expire were made longer. All 1,000 had to leave `DBSIZE` unasked.|
|a full memory|Edits went on among refusals. No refused command changed anything, and no `HDEL`, `SREM` or `ZREM` was refused.|
|restores|From a directory, into five nodes with the default stripes and into six with three. Every value and expiry was compared.|

**Nothing was found.** Two alarms were the client's own. It did not follow `ASK` at first, and was rightly closed. And twice it found one key too few, because it had counted Valkey's keys too early: by itself, Valkey took up to 3.6 s to reclaim a hash of 900 expired fields.

**Not tried:** a kill with requests under way, damaged pages during a survey, a restore from S3 or to an earlier time, and a restore that fills its cache of sections.
