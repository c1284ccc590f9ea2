# 1251 A saved fence and the append-only file

Subject: backups. Kind: bug. State: current.

A fenced source dropped the transactions of its append-only file at a restart, so the file is now rewritten before the fence is saved.

**Found by.** A tester of the live move (a model), as moving-2.

**How it showed.** After a clean restart, a fenced Redis 7.0 or Valkey 9.1 lacked all 400 keys that `MULTI` or a script had set before the move. Plain `SET`s were there. Redis 8.8 lost nothing.

**Cause.** These servers replay the file as the user `default`, and `EXEC` checks that user's rights again. The saved fence had taken its keys away.

|option||
|---|---|
|Fence `default` by moving its passwords away.|That locks out replicas, Sentinel and the move itself.|
|Refuse every source with such a file.|Small sources would need a restart for no reason.|
|Rewrite the file before the pause.|Transactions that follow the rewrite are still lost.|
|Rewrite it between raising the fence and saving it.|Chosen. The new file has no transaction, and no client can add one.|

A replica rewrites only once it has every write of its master. A `RESTORE` that finds its key expired would be logged as a transaction with the deletion, so the sender reads each key first. A user `default` that is off is left as it is, and then nothing needs rewriting: that is the way for large sources.

**Test.** `a_fenced_source_keeps_the_transactions_of_its_append_only_file`.

**Cost.** The rewrite is inside the pause. A server of over 256 MiB with an append-only file and a user `default` that is on is refused, with both ways out named.
