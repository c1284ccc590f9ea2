# 5120 A lane's next owner held requests while a watch kept the lane

Subject: clients. Kind: bug. State: current.

It now holds a request for 0.5 s at most, and then redirects it.

**Found by** k132.

**How it showed.** A client with an older map asked the node to which a lane was going back. 27 of 200 writes waited 1.5 s, which is over the guide's timeout.

**Cause.** That node held every request for a lane that was about to arrive, and a watch of ioredis keeps a lane at its owner for 5 s.

**Fix.** After 0.5 s the node asks the owner for any later map, as in [4028](4028-a-returning-node-redirected-by-an-old-map.md), and then redirects. To ask at once would be quicker. But in every ordinary move, a request could then be sent away just before the lane came, and the next one would pass it.

**Cost.** Such a request still takes 0.5 s.

**Test.** `a_lane_s_next_owner_redirects_within_a_second_while_a_watch_keeps_the_lane`.
