# 1356 Which writes of a repeat are refused

Subject: clients. Kind: bug. State: current.

In each slot, a node refuses every write of a repeated pipeline up to the last that would change its keys or its reply.

**Found** by testers of stock clients and of leads (models), as clients-6, clients-7 and leads-6. All three are holes in [1031](1031-a-write-that-comes-again-after-a-timeout.md), at a node that is slow for 1.5 s.

|find|how it showed|the cause|
|---|---|---|
|clients-7|The only caller of `SREM` got 0, and its item was gone.|Sixteen commands were let through because a second run leaves the same state. Their replies differ.|
|leads-6|`DEL` and `RPUSH` left no list, where Valkey leaves the right one.|The `DEL` ran again, and the `RPUSH` that would have mended it was refused.|
|clients-6|Up to 474 of a pipeline's 501 increments ran twice.|redis-py writes in pieces of 6,000 bytes. The node answered each before the next came, and took it for a whole pipeline.|

## The fix

- Only a write whose result and reply ignore the old value may run again: `SET` with no condition, `SETEX`, `PSETEX`, `MSET` and `HMSET`.
- Even that is refused if a later write of the pipeline to its slot is. So is a write that changed nothing the first time, such as a `DEL` of a missing list.
- The writes of earlier pieces are kept, if one of two neighbouring pieces has 4 KiB and they are under a second apart. They are refused only if the repeat begins with the first write of such a piece, since they may also be whole pipelines that the client has read.

The tester suggested forgetting writes by their age alone. A client that raises one counter in a loop would then get a refusal for each increment of its last second.

**Cost.** Each write of these libraries is hashed, where the sixteen were not. A connection keeps up to 4,096 answered writes, of 16 bytes each, for a second or two. A repeated `HSET` or `DEL` now gets `UNCERTAIN`, where it got a count that could be wrong.

**Tests.** `a_repeat_is_refused_if_its_reply_would_tell_of_the_first_try`, `no_write_of_a_repeated_pipeline_undoes_a_later_one_that_is_refused` and `the_earlier_pieces_of_a_pipeline_are_refused_only_if_its_repeat_begins_with_them`.
