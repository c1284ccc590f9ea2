# 1802 Lanes that were given up were sent to the source

Subject: operating. Kind: bug. State: current.

After an interrupted `go-back` and `accept-loss`, the advised `go-back --resend` deleted every key of the source.

**Found by** a tester of the operator's tools (a model), as disaster-4.

**Cause.** The map said that the lanes had the only sure copy, and an accepted loss left that record as it was.

**Fix.** The loss now ends the way back, by [the rule for a power cut](1801-a-power-cut-on-the-way-back-left-no-way-out.md). `go-back` then refuses, and names both ways on. It used to say there that `import --cancel` would delete the keys, which was false too. Only to clear the record, as the finder suggested, would have let that cancel delete the surviving lanes.

**Test.** `lanes_that_were_given_up_are_not_sent_to_the_source`.
