# 258 TLS clients within the bound

Subject: memory. Kind: bug. State: current.

Their unread replies lay outside the ledger.

**How it showed.** 4,000 TLS clients each left 60 KB of replies unread. An empty node with `--memory 128MiB` stayed at 244 MiB, and closed none.

**Cause.** TLS took 64 KiB of each connection's output, which the node counted as sent. Each session takes another 10 KB, and `--max-clients` did not follow from `--memory`.

**Fix.** TLS takes 8 KiB of a client's output at a time, so the rest stays where the ledger sees it. With TLS and `--memory`, a node takes only as many clients
as fit in a sixteenth of its memory, at 24 KiB each.

**Cost.** A long reply takes a system call for every 8 KiB. A node of 128 MiB takes 341 TLS clients, and one of 4 GiB the usual 10,000.

**Tests.** `tls_takes_little_of_a_clients_replies_at_a_time`, `a_node_takes_no_more_tls_clients_than_fit_in_its_memory`.
`unread_replies_under_tls_stay_within_the_bound` checks the sum, but passed before too: the failure needs smaller socket buffers than a test can give a node.
