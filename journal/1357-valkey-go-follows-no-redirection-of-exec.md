# 1357 valkey-go follows no redirection of `EXEC`

Subject: clients. Kind: bug. State: current.

For valkey-go and rueidis, a transaction is judged at its first queued command with keys, so that the queued commands get its redirection.

**Found** by a tester of stock clients (a model), as clients-8.

**How it showed.** After a drain and its cancelling, 98 of 100 transactions of valkey-go failed with "EXEC without MULTI".

**The cause.** On a connection that is older than its lane's return, each command got `QUEUED`, and only `EXEC` got the `ASK`. valkey-go finds the bounds of a transaction only from a command inside it, so it sent `ASKING` and a bare `EXEC`.

**The fix.** The first queued command with keys waits for its lane and is judged as `EXEC` would be. Every queued command gets the same redirection. If the transaction is admitted there, `EXEC` does not judge its order again.

Other libraries keep the old way, under which their tests of planned operations pass. It also lets a transaction that only reads run with no `ASK`.

**Cost.** A read-only transaction of these two libraries can get one `ASK` on an old connection.

**Test.** `valkey_go_gets_a_transactions_ask_as_its_commands_are_queued`.
