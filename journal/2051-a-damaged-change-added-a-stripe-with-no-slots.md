# 2051 A damaged change added a stripe with no slots

Subject: testing. Kind: bug. State: current.

A change of the map that adds a serving stripe, and moves no slot, is now rejected as malformed.

**Who found it.** The property test `a_damaged_update_is_rejected_or_leaves_a_sound_map`, in about one run of 16.

**The cause.** One damaged byte turned the id of a changed stripe into the next free id, which is how a reshape adds a stripe. The map then had a third stripe in the stage `Serving`, to which no slot led. The check of a map asked that every slot leads to a serving stripe, and nothing in the other direction.

|option|verdict|
|---|---|
|Let the test accept three stripes.|No controller makes such a map, so the test was right to call it unsound.|
|Demand of every map that each serving stripe has a slot.|It would also judge the maps that earlier releases stored, and a wrong guess about those would keep a cluster from starting.|
|**Reject a change that raises the number of serving stripes and lists no slots.**|A reshape adds its stripes as targets, and they begin to serve in the change that moves their slots.|

**Tests.** `a_change_cannot_add_a_serving_stripe_that_no_slot_leads_to`, and the property test, unchanged.
