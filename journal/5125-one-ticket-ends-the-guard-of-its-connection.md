# 5125 One ticket ends the guard of its connection

Subject: clients. Kind: bug. State: open.

After one `ONCE`, a late write with no ticket on that connection runs, and can undo a later one.

**Found by** packages10-5. Its half in ioredis [is mended](5116-ioredis-sent-no-reset-with-tls.md).

**Cause.** The evidence of an outage is a keepalive that goes unanswered. A node or a gateway stops sending those each second once a connection has used a ticket.

**Why it is open.** The evidence must be gathered before the late request comes, and nothing tells which connection will send one. Neither way below was built.

- To keep the keepalives mends it, at a packet and its answer each second for every idle connection of a package.
- To start them again at a connection's first write with no ticket guards all but that write. The found case has only that one.

**Test.** `known_bug_a_late_write_with_no_ticket_runs_if_its_connection_has_sent_a_ticket`.
