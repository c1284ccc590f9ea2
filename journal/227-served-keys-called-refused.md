# 227 Served keys that were called refused

Subject: operating. Kind: bug. State: current.

Slots with an undecodable page are listed apart, and given up only on request.

**How it showed.** After two deaths and one flipped bit, `status` called 10,003 keys refused, of which 9,994 were served. `accept-loss` deleted them all.

**Cause.** One undecodable page put its whole lane among the lost ones.

**Fix.** Such lanes are `damaged_slots`, with a metric of their own. The list of a loss shows them apart, along with the heirs that the same page keeps from finishing, and the controller empties them only if the request names them as readable.
That takes `--delete-readable-keys`. The list also says which lanes of a halted stripe were partly rebuilt, and so serve some keys.

Giving up only the page would keep more, but the keyspace cannot mend an index or a record with a hole in it.

**Cost.** A field in the status.

**Test.** `a_lane_that_cannot_be_decoded_is_a_loss_too`.
