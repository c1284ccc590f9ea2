# 1686 A cheap script was taken for one of a crowd

Subject: overload. State: current.

A gateway's client keeps the link that it is sent off to, so that the node learns what its requests cost.

**Found** by a tester of gateways and clients (a model), as doors-7. Beside 900 clients with costly scripts, a bystander's one-line script was slow, and mostly refused. At a node it was neither.

**Causes.** [1508](1508-each-shared-link-had-credit-for-one-more-script.md) sends every script off the shared links. Each took the spare link that another client had just returned, with that client's history. And a node remembers only a connection's latest command that is not `Fast`, which on a link was always the gateway's `STAMP`.

|in three runs each|the script's median|refused|refused of a bystander's `INCR`|
|---|---|---|---|
|before (the tester's runs, and one more)|0.67 s|74 to 87%|18 to 40%|
|with a link for each client|0.63 s|84 to 87%|6 to 12%|
|**and with `STAMP` as a `Fast` command**|0.04 s|9 to 10%|2 to 6%|

**Fix.** Both. The client sends all its requests for that node over its link, until the next review of spare links, which comes every 10 s. A link is closed at the review after that, unless its client has been sent off again. To keep it for good would have left a connection for each client after one crowd.

**Tests.** `clients_that_are_sent_off_a_shared_link_do_not_swap_their_own_links` and `a_gateway_s_stamp_does_not_hide_that_a_link_s_scripts_are_cheap`.

**What remains.** At a node, the tester saw no bystander refused. The rest was not traced.

**Cost.** One link for each such client, for up to 20 s.
