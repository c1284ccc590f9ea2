# 4002 A request passed one that a front had redirected

Subject: clients. Kind: bug. State: current.

Once a front has redirected a request, that connection's reads of the lane follow it.

**Found by** fronts8-2 and fronts8-3.

**How it showed.** A script and a later `RPUSH` of one connection swapped places, 10 times of 10. After a drain, a pipeline's `GET` missed its own confirmed `SET`.

**Cause.** A redirection was remembered only until the connection's input ran out, which it does between any two packets. That suits a lane that has left, but a front can serve the next request at any time. And a read behind a write that had got `ASK` was refused only by the lane's owner.

**Fix.** Writes are [no longer forwarded](4000-a-front-forwards-only-reads.md), so all of them are redirected in their order. Reads follow for 5 s after such a request, the guide's longest timeout, and for 1 s after each read that has followed. No event tells a front that a client has sent a request again elsewhere, so this has to be a time. A read behind an `ASK` gets `ASK` too.

**Cost.** A connection that writes once has its reads redirected for 5 s. If it reads the same key twice in a second meanwhile, its machine becomes direct.

**Test.** `no_read_at_a_front_overtakes_a_redirected_request_that_came_in_an_earlier_packet`, with the planted bug `reads-follow-redirected`.
