# 4302 A bad plan ends no controller

Subject: failures. Kind: bug. State: current.

A controller drops a plan that breaks a rule of the map, and plans again without the stripes at fault.

**Found by** zones8-6. A host had two places of one stripe, after its label was corrected. When it was stopped, the controllers aborted one after another.

**Cause.** A handover chose all of a host's heirs against the stripes as they were, so both places could get one node. `MapBuilder::finish` then asserted.

**Fix.** Each heir is put into a copy of its stripe before the next is chosen. And a plan is input like any other: it is checked, and a bad one is logged and not proposed.

|after a bad plan|verdict|
|---|---|
|Drop it, and try again later.|The same plan comes again, so one stripe would stop every failover.|
|Put the faulty stripes back as they were, and propose the rest.|The rest may rest on them, as in a reshape's batch or an accepted loss.|
|**Plan again with those stripes left alone**, and try them again each second.|Built. Operators' requests in a dropped plan wait, and are refused with the reason if it lasts.|

The simulator and the controller's rig fail on any dropped plan, so this hides no bug from the tests.

**Tests.** `a_host_with_two_places_of_a_stripe_hands_them_over_to_two_hosts`, `a_controller_drops_a_plan_that_breaks_the_maps_rule_and_repairs_the_other_stripes`.
