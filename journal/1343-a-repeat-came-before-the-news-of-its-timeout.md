# 1343 A repeat came before the news of its timeout

Subject: clients. Kind: bug. State: current.

Before a gateway forwards a write, it asks the kernel about the client's other connections that have the same write.

**Found** by a tester of leads (a model), as leads-1, whose case still counted twice in one of seven runs on starved cores. A tester of the mended gateway (a model) had a second case that was still open, as mended-gateway-2.

**Causes.** A repeat was expected only once the old connection's own session had read its end. There are three ways round that:

1. Another thread reads the repeat first.
2. The reply arrives between redis-py's timeout and its close. The library shuts the socket down first, so the reset for the unread reply comes behind an orderly close. The gateway read that close, found every reply acknowledged, and forgot the write.
3. The client hears nothing, and so its kernel cannot even send the close.

The first was the earlier guess for leads-1. The second fits it better: the first client to time out has the shared link reset, which answers all the others at the very moment of their own timeouts. Which of the two struck in that one run is not known.

**Fix.** The connections of one client are listed for all threads, each with a second descriptor of its socket. Before a session forwards writes, it looks for the first among the overdue pipelines of the others. If it is there, the kernel's state of that connection decides: closed after a wait with replies missing, reset, or still resending a reply after half a second. A session that ends just after a slow reply keeps its socket for a second, for the reset.

A roll call of all threads before each new connection's first write would mend only the first way. [1334](1334-a-repeat-ran-after-a-pause-of-the-gateway.md) held that the third cannot be told from a slow reader. It can: a full window is probed, and nothing is resent.

**Tests.** `a_gateway_knows_a_repeat_of_a_write_whose_reply_has_crossed_its_timeout` and `a_gateway_knows_a_repeat_though_the_first_connection_s_close_never_arrives`.

**Cost.** A connection of go-redis, redis-py or Jedis takes two of the gateway's files. While a reply is being resent, the same write from the same client on another connection gets `UNCERTAIN` once, even if it is a new one.
