# 1686 A cheap script was taken for one of a crowd

Subject: overload. Kind: bug. State: open.

A link for each client let a node tell a gateway's cheap scripts from a crowd's, but filled the node's connections, and was undone.

**Found** by a tester of gateways and clients (a model), as doors-7. Beside 900 clients with costly scripts, a bystander's one-line script was slow, and mostly refused. At a node it was neither.

**Causes.** [1508](1508-each-shared-link-had-credit-for-one-more-script.md) sends every script off the shared links. Each took the spare link that another client had just returned, with that client's history. And a node remembers only a connection's latest command that is not `Fast`, which on a link was always the gateway's `STAMP`.

|in three runs each|the script's median|refused|refused of a bystander's `INCR`|
|---|---|---|---|
|before (the tester's runs, and one more)|0.67 s|74 to 87%|18 to 40%|
|with a link for each client|0.63 s|84 to 87%|6 to 12%|
|**and with `STAMP` as a `Fast` command**|0.04 s|9 to 10%|2 to 6%|

**The attempt** did both. The client sends all its requests for that node over its link, until the next review of spare links, which comes every 10 s. A link is closed at the review after that, unless its client has been sent off again. To keep it for good would have left a connection for each client after one crowd.

**Why it was undone.** A tester of this change (a model) found, as third-gateway-3, that links now followed the clients and not the requests. 11,000 clients that sent eight cheap scripts at a time took a node from 33 connections to its limit of 10,000, which shut others out. That is worse than the bug. `STAMP` stays `Fast`, which was not measured by itself.

**What to try next.** Bound the reserved links of each node, or have the node keep its predictions by the client that `STAMP` names.

**Tests.** `known_bug_clients_that_are_sent_off_a_shared_link_swap_their_own_links` and `a_gateway_s_stamp_does_not_hide_that_a_link_s_scripts_are_cheap`.
