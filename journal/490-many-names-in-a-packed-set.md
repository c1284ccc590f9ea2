# 490 Many names in a packed set

Subject: clients. Kind: bug. State: current.

They are searched for in sorted order, so `SINTER` has time again.

**How it showed.** After [450](450-collections-that-stayed-trees.md), requests that had been answered got "needed over 25 ms": `SINTER` of twelve sets of 1,000 ids, `SDIFF` of 10,000 ids and such a set,
and `SMISMEMBER`, `SREM` or `ZMSCORE` with 10,000 names.

**Cause.** Each name was a scan of up to 1,024 members. Long packed hashes had the same flaw.

**Fix.** After 32 scans, an open collection sorts its members' places by name, and searches those. All of these requests now take less than they did with trees.

**Cost.** 16 B a member while the command runs.

**What 450 still costs.** Each command in a script or a transaction opens its collection anew. On a busy machine, in µs a command:

|command|in trees|packed|
|---|---|---|
|`ZINCRBY` among 500 members|7|35 to 50|
|`HINCRBY` among 800 fields that expire|3.5|65 to 100|
|`HGET` among those|1.5|10|

So one request has time for about 500 of the first, or 250 of the second. More are refused, and change nothing.

**Test.** `many_names_are_found_in_a_packed_set_about_as_quickly_as_in_a_tree`. Before the fix, the packed set took over eight times as long as the tree, and now a third.
It compares the quickest of 30 tries, so all must be held up for it to fail. It passed 36 runs of 36 on one core beside ten busy loops.

**What else was tried.** 280 collections grew and shrank three times across their limits beside Valkey, with scans, expiries of fields, binary values, odd scores, copies, `DUMP` both ways and scripts that were rolled back.
No answer differed. Collections also shrank to a twelfth on a full node, in a full tmpfs and at an heir, and no delete failed.
