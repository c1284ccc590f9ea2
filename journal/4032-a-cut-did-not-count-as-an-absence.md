# 4032 A cut did not count as an absence

Subject: clients. Kind: bug. State: current.

A node that has been cut off redirects no `WATCH` of go-redis for 2 s, as after a start or a pause.

**Found by** k12.

**How it showed.** One host was cut off for 3.5 to 6 s. 63 to 75 calls of `Watch` returned nil with nothing run.

**Cause.** go-redis spends its tries on the absent node, and takes a redirection of its last try for success ([841](841-what-libraries-do-when-lanes-move.md)). The node knew that it had been away only after a start or a pause.

**Fix.** A map that no longer has it up counts too, and so does the one that has it up again. A stopping node is exempt.

**A wrong guess.** I first held the watch, as a restarted node does in case its lane comes back. 132 to 152 calls were then empty: each hold outlasted the client's timeout and used up a try, so the last try came when the 2 s were over. The watch is now refused at once, and none was empty.

**Cost.** For those 2 s, go-redis gets `TRYAGAIN` for a watch of another node's key.

**Test.** `a_node_that_has_been_cut_off_redirects_no_watch_of_go_redis`.
