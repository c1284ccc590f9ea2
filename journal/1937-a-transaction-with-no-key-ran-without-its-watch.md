# 1937 A transaction with no key ran without its watch

Subject: clients. Kind: bug. State: open.

A node looks for a lost watch in the slot that a script turns out to use, but a transaction that uses no key is still not checked.

**Found** by a tester of clients and connectors (a model), as connectors-2. ioredis lost its watch with its gateway, and sent a transaction whose script declared no key. That overwrote a confirmed write. One with only `PUBLISH` ran too.

**Cause.** Marks are kept by slot, and the node took the slot from the declared keys.

**Fix.** When a script asks for a slot, the checks begin again with that slot. The gateway's tries then alternate between two nodes, so a `MOVED` no longer replaces the `UNCERTAIN` of an earlier try.

**What is left.** A transaction that only publishes names no slot. The gateway would have to ask every lane, and refuse it for a lost watch of any key, or for any lane that is away. That was not built.

**Tests.** `no_script_that_declares_no_key_runs_without_the_watch_of_its_transaction` and `known_bug_a_transaction_that_only_publishes_runs_without_its_lost_watch`.

**Cost.** None for a transaction that declares a key.
