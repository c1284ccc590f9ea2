# 3502 Three attacks by crowds

Subject: clients. Kind: bug. State: current.

The fuzzer's seeds 0, 4 and 6, which [had become known bugs](3405-what-the-whole-suite-found.md), are strict tests again. `tools/hostile/tests/crowds.rs` has their attacks in a form that no new command can shift.

One of those tests once failed with 103 MiB. The tests shared a process, whose growth is charged to the running turn, and two of them queue 80 MB for their clients. They now run one at a time.

## Endless scripts of clients that have left

Once a script has been stopped, each copy of it gets one turn of 25 ms. With 9,000 copies in line, that is nearly four minutes.

|option|verdict|
|---|---|
|Stop renewing the time that a reset client's requests have.|It drops a healthy client's write that waits behind another's long script, which [2151](2151-writes-behind-a-lock-run-in-order.md) ended.|
|Give a left copy half a millisecond.|Still 5 s, and it fails nearly as many scripts as a refusal.|
|**Do not run a left copy of a request that has just been stopped.**|Chosen. It needs a fault that the node has seen, and the same bytes. The client's other writes still run.|

Scripts that differ in a key or an argument each get their whole time, as do those of clients that wait.

## Crowds of subscribers

|cause|cure|
|---|---|
|A client that closed had up to 2,048 subscriptions swept at once, and hundreds closed in one turn.|One budget a turn, which counts the names' bytes. Announcements have the same.|
|All subscriptions that had waited for their announcements asked their homes in one step, and hashed every name then.|A request leaves only its slots, and a turn puts 4,096 questions.|
|A closed client's list left the account at once, so new subscriptions came faster than the old were swept.|The lists count until they are swept, and new subscriptions wait while 256 KiB is left to do.|
|Closing a subscriber freed its part of the table only later, so the node went on to close others.|Only the part of open clients counts towards closing.|

These were found by reading, and built together, so what each gains alone is not known. The three seeds then passed once each, at a load of 200 on 32 cores, with longest turns of 31 to 37 ms.

New commands then shifted the seeds again, and seed 0 took a turn of 52 ms for one `PSUBSCRIBE` of 22,000 patterns. The command itself took 22 to 37 ms there, much of it in comparing names. The index of patterns is now ordered by a hash, and allocates nothing for each. **That did not suffice:** at a load of 120 to 170, seed 0 then took 64 and 51 ms. A profile of that turn shows over 30 ms in the two other trees of names. So a request with over 10,000 names now enters them in the table 1,024 at a time. They join the client's own list in one merge, with the reply, and until then get no message.
