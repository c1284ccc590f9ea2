# 208 A damaged page did not call back the layer that would repair it

Subject: failures. Kind: bug. State: current.

A stripe is short if one page is.

**How it showed.** A parity was replaced in a pause, and stayed a layer since it had missed too much. Then one node died and a bit flipped in another.
That page's keys were refused for good, and `accept-loss` emptied two lanes for it.

**Cause.** A stripe needed its layers only if under k places were whole. But a page can be short of k sources while its stripe is not.

**Fix.** A stripe with an undecodable lane is short. Every layer at hand is called back, no slow parity is replaced, and no damage counts as a loss meanwhile.
So is one whose owner has a page to decode and no whole parity to ask: no decode fails there, and the new parities wait for that same page. Seeds found that after the first fix.
**Cost:** one catch-up, in which that lane takes no request.

**Tests.** `a_page_that_cannot_be_decoded_calls_back_a_layer_that_was_left_to_the_rebuild`, `a_damaged_page_is_repaired_from_a_layer`, `a_damaged_page_is_repaired_from_a_layer_though_no_parity_is_whole`.
The simulator now flips bits in short stripes and beside false alarms, and counts a flip against its own lane only.

**Beside dead parities.** If the parities are dead too, the page has had over m failures. Its keys were refused, but `status` did not name them, `accept-loss` found nothing to do, and the new parities waited for it for good.
That no parity is whole proves nothing, since a new one may already have been filled past that page. So a parity's requests now say which pages it has yet to fill.
Once every parity lacks a page that the owner lacks too, none can ever be whole, and the lane is undecodable like any other. Its stripe stays unprotected until a layer is back or the loss is accepted.
To fill the parities around the page was rejected: they would be called whole, and where the other lanes have zeros, a wrong page of zeros passes its checksum.
**Cost:** up to five bytes more in a request for pages. **Test:** `a_damaged_page_beside_dead_parities_is_named_and_its_loss_can_be_accepted`.
