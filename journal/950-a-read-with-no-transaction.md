# 950 A read with no transaction

Subject: speed. State: current.

`GET`, `HGET`, `HEXISTS`, `SISMEMBER` and `ZSCORE` take a short way that verifies the same pages, and that does nothing at all if anything is unusual.

**Problem.** A `GET` ran 7,977 instructions. About 2,000 were the layers between the connection and the keyspace, and 1,500 a transaction's records of its copies, which serve writes, look backs and absent pages.
[861](861-prefetching-for-the-requests-ahead.md) had declined a second path, since it would be a second place for every rule on when a request may run.

## The design

The short way has no rule of its own. Each layer only asks whether it has anything to decide, and if so returns `None`. The general way then runs as if nothing had been tried.

|layer|leaves the request to the general way if|
|---|---|
|the pipeline|It has waited, is a prompt, or its connection is in doubt, was redirected or has hung up. The node is stopping. Full output, the slice and the fair queue are checked before both ways.|
|the engine|It was not looked ahead at. Its client is in `MULTI`, subscribed, paused, restricted or has its replies off. Any client tracks keys, or keys' events are on. It is the one call in 251 that is timed.|
|the host|There is an import, the lane has come back since the connection was made, admission holds or refuses it, or there is no lease.|
|the lane|It would look back. A read that only waits for an unsaved write gets its gate here, from the same function.|
|the reader|A page is absent or fails its checksum, the record is over 16 KiB, or a busy lane has yet to [keep](855-pages-that-a-lane-keeps.md) a page.|
|the keyspace|Something has expired, the value is not whole in its record, or its dictionary is not cached.|
|the command|The answer would be an error.|

The reader copies each page and verifies the copy, as a transaction does. It has one window, which grows downwards from a record's trailer to its value.

|option|why not|
|---|---|
|The commands' own handlers, on a cheap memory that refuses writes.|No command would be written twice. By the counts of the functions, it would keep about 1,600 more instructions. The second forms are one or two lines each.|
|A short way for writes too.|It would save a twentieth of the owner's instructions, and every observer would have to be told twice. Not built.|
|Verify only the record, since its key confirms the index.|That saves 1.35 of 3.5 pages. But a freed record stays intact in its hole, so an old page of the index would lead to an old value that verifies.|

## The gain, alone

Variants took turns within one cluster, as in [951](951-the-owners-path-step-by-step.md). Cells are the CPU time of a request without the short way, over that with it, kernel included.

|16 deep|`GET`|77% reads|
|---|---|---|
|quiet Zen 3|1.23 (1.20–1.24)|1.09 (1.06–1.10)|
|shared Zen 5|1.18 (1.14–1.23)|1.04 (1.02–1.08)|

With TLS and 5,000 connections it was 1.03, in one run.

**Tests.** `replies_and_statistics_are_the_same_either_way` gives two engines the same random requests. Others are `every_key_of_a_large_lane_is_found_alone_and_no_other`, `a_client_that_has_not_logged_in_or_has_rules_reads_nothing_alone` and `a_reader_shows_any_range_but_none_on_a_damaged_page`.
Three of the simulator's seeds in four take the short way, and `read-alone` is one of its rare paths.

**Left.** One tracking client, or keys' events, turns the short way off for the whole node. A restricted user never has it.
