# 1355 A refusal that nobody hears closes its connection

Subject: clients. Kind: bug. State: current.

A connection whose replies are off is closed at the first write that is redirected, refused or uncertain.

**Found** by a tester of leads (a model), as leads-7.

**How it showed.** After one pause of a node, 0 of 200 increments under `CLIENT REPLY OFF` were applied, on a healthy cluster, and the connection stayed open.

**The cause.** A connection that is older than its lane's return gets `ASK` until it answers one ([730](730-a-refusal-closes-no-connection.md)). This client never saw the `ASK`.

**The fix.** The end of the connection is the only thing that such a client can notice, so the node closes it, and runs nothing behind the refusal. A new connection may write. A command's own error, such as `WRONGTYPE`, closes nothing, as in Redis.

To let such connections write without proof would have let their late writes through.

The first build closed after a redirected read too, and so dropped the writes behind it. A tester of these fixes (a model) found that, as mended-clients-7. `a_redirected_read_whose_reply_is_skipped_closes_nothing` shows it.

**Cost.** Valkey keeps the connection after a `MOVED` that it does not send. A client that sprays keys at any node with its replies off now learns of its mistake.

**Tests.** `a_connection_with_its_replies_off_is_closed_at_its_first_refusal` and `a_connection_with_its_replies_off_is_closed_if_its_write_is_uncertain`.
