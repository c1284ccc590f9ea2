# 875 The HTTP server is hyper's

Subject: code. State: current.

`hyper` parses requests and writes responses, inside the same bounds on connections.

The `--http` port had its own loop around `httparse`, and wrote its headers by hand. `hyper` was linked already, for the backup's store. The port's limits are unchanged: the pending connections, one request of 16 KiB and 64 headers, ten seconds, and one shared rendering for a burst.

Two of `hyper`'s defaults had to go. It copies a body for each client unless it is told to use vectored writes, which would have let a flood of clients that never read hold a copy each.
And it answers garbage with a page of its own, where every port of ours closes in silence. No setting stops that, so the socket's sending side fails until a request has been understood.

The file is no shorter than it was. The gain is that the parsing and the framing are no longer ours.
