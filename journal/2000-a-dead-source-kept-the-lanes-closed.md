# 2000 A dead source kept the lanes closed

Subject: operating. Kind: bug. State: current.

A second `go-back` reopens the lanes before it looks at the source.

**Found by** a tester of the operator's tools (a model), as steward-5.

**How it showed.** The command died in its pause, together with a cluster source. No command could open Stripewell again.

**Cause.** The second run first asked the source for its slots. It need not: the source is opened only after a change of the map, and only one of two changes to a revision can land.

**Test.** `the_lanes_reopen_though_a_cluster_source_has_died_with_go_back_in_its_pause`.
