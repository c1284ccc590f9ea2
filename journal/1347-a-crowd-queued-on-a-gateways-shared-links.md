# 1347 A crowd queued on a gateway's shared links

Subject: overload. Kind: bug. State: replaced in part by 1508.

Costly requests get a tenth of a shared link's time, and the rest take links of their own.

**Found** by a tester of recorded histories (a model), as ledger-4. 900 clients of a gateway each ran one script of 20 ms at a time. None got `OVERLOADED`, and a bystander waited up to 29 s. At a node it waited 0.4 s.

**Cause.** A node is fair among connections, and knows an overload by their number. The crowd came on a few links, which looked like a bulk load, and a link's requests run in order. [1320](1320-requests-waited-behind-another-clients-long-command.md) sent away only commands that run in slices.

**Options.** The gateway could pass over a link whose oldest request is late, or refuse requests itself. Neither helps the hundreds that are on a link within its first 10 ms. Only the node can take those back.

**Fix.** A node charges a link for each request that takes over 0.5 ms. Once those have had a tenth of the link's time, with 10 ms in advance, it answers `LONGREQUEST` to every command that has lately been as costly. The gateway sends each again on a link of its own, so the node's usual rules see the crowd.

**Test.** `a_cheap_request_does_not_wait_behind_a_gateway_s_crowd_of_costly_ones`.

**Cost.** Those requests take one more round trip, and a connection each.
