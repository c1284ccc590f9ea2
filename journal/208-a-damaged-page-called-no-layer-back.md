# A damaged page did not call back the layer that would repair it

**How it showed.** A parity was replaced in a pause, and stayed a layer since it had missed too much. Then one node died and a bit flipped in another.
That page's keys were refused for good, and `accept-loss` emptied two lanes for it.

**Cause.** A stripe needed its layers only if under k places were whole. But a page can be short of k sources while its stripe is not.

**Fix.** A stripe with an undecodable lane is short. Every layer at hand is called back, no slow parity is replaced, and no damage counts as a loss meanwhile.
**Cost:** one catch-up, in which that lane takes no request.

**Tests.** `a_page_that_cannot_be_decoded_calls_back_a_layer_that_was_left_to_the_rebuild`, `a_damaged_page_is_repaired_from_a_layer`.
The simulator now flips bits in short stripes and beside false alarms, and counts a flip against its own lane only.
