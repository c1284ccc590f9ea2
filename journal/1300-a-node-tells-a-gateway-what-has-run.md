# 1300 A node tells a gateway what has run

Subject: clients. State: current.

A gateway declares its links, and a node then says what has run in words that no script can forge.

The gateway read English errors to learn what a node had done. Testers (models) found six bugs with that one cause: [1301](1301-a-refused-multi-let-its-commands-run.md), [1305](1305-evalsha-in-a-pipeline-never-ran.md), [1306](1306-a-scripts-own-error-was-taken-for-a-refusal.md), [1313](1313-users-needed-rights-to-the-gateways-own-commands.md), [1314](1314-a-forbidden-watch-was-answered-with-ok.md) and [1315](1315-a-flush-was-not-repeated-after-a-move.md).

| option | |
|---|---|
| Match the nodes' exact texts. | A script can return those too. |
| Learn each login's rights once. | They go stale when the file of users is reloaded. |
| A link for each client. | Simplest, but each client could then need 240 connections. |
| One command that carries a client's requests inside it. | The node would need a second way to run requests: holds, slices, and replies that wait for parities all work on top-level requests. A lone `GET` would lose its short way. |
| A mode of the connection, with the requests left as they are. | Chosen. |

In that mode, which `commands/src/gateway_link.rs` describes:

- **The node marks a script's errors**, rather than its own refusals. A refusal can also be put in place of a reply long after the request has run, in the queue of replies, which knows nothing of sessions. A script's error arises in one place.
- **A batch** is a count sent ahead of a client's requests. After a refusal, the node skips the batch's later requests for that slot. It is sent only if a write shares its slot with another request, so most waves cost nothing more.
- When the time for retries is over, the skipped requests go once more with no batch. Otherwise an `INCR` that gets `NOREPLICAS` would cost the `GET` behind it its answer.

I meant to delete `give_up_overtaken`, and could not. If a link is lost with `GET a` and `SET a` in flight, the `SET` may have run, and the `GET` cannot be sent again.

A node of 0.2.0 answers the declaration with an error, and the gateway then takes the careful side: a script's `TRYAGAIN` is passed on, a refused `MULTI` is `UNCERTAIN`, and a link is retired after a refused `EXEC`. So a gateway is no worse beside old nodes than the old gateway was. But its new checks of rights need new nodes, as a tester of the mended gateway (a model) showed in mended-gateway-5, so the nodes are upgraded first.

The decisions are in `gateway/src/part.rs` and `retries.rs`, with no sockets. `no_write_runs_twice_or_out_of_order_and_every_refusal_is_true` plays 5,000 seeds against a model of a node.
