# 660 Refused keys were called readable

Subject: operating. Kind: bug. State: current.

`status` doubts the owner while a holder is unheard, or its link stalled.

**How it showed.** In a review of [628](628-keys-that-were-read-were-called-refused.md). A 2+2 stripe waited for a vote, while an owner answered reads. The store then stopped, and another holder died.
The owner answered no more, but `status` went on saying that only writes were refused.

**Cause.** An owner counts on every holder that the map calls up, and without the store the map cannot change.

**Fix.** `status` takes the owner's word only while the controller hears each such holder of the stripe, and none reports a stalled link with the owner.

**Cost.** Keys that can be read may be called refused, as before 628, while the controller does not hear one of those, or its link is stalled.

**Tests.** `status_names_keys_that_a_death_stops_while_a_vote_and_the_store_are_awaited`, `status_names_keys_that_a_cut_link_stops_while_a_vote_and_the_store_are_awaited`.
