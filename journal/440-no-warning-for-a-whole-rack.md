# 440 No warning for a whole rack

Subject: operating. Kind: bug. State: current.

`status` tries the loss of the fullest rack too.

**How it showed.** In a reading of the code. In four racks at 6+2, the loss of a rack leaves every stripe with no spare host, and writes are refused until it is back. `status` said nothing of that beforehand.

**Cause.** It tried the loss of one host and of two, which is what the reserve of memory is for.

**Fix.** If those could be repaired, it also tries the rack that holds most of each of the two pods with the least room. It warns if the other racks have too few places, or too little room.

**Cost.** Two more trials for each status. In every pod, they had doubled its time at 960 nodes. A cluster in the fewest racks that its code allows always has this warning, and so has a full one whose racks are larger than two hosts.

**Test.** `a_loss_that_could_not_be_repaired_is_warned_of_beforehand`.
