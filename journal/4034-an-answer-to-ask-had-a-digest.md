# 4034 An answer to `ASK` had a digest for its script

Subject: clients. Kind: bug. State: current.

A transaction's fingerprint has a script's digest, whether the script came as text or not.

**Found by** clients9-7.

**How it showed.** After a cancelled drain, ioredis's first transaction with a defined script failed with `ASK`.

**Cause.** Its second try has `EVALSHA` for `EVAL`, and only the same request proves a connection recent.

**Fix.** Both count as the same. **Cost.** An `EVAL` in a transaction is hashed once more.

**Test.** `a_transaction_may_answer_an_ask_with_its_script_s_digest`.
