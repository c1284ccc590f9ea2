# 4124 A shortened pop never passed `ASK`

Subject: clients. Kind: bug. State: current.

A gateway shortened a pop's timeout in each try, and a node lets only the same bytes through after its `ASK`.

**Found** by clients9-8: after a cancelled drain, 360 of 400 pops of lists that had a job took their whole 20 s.

**Fix.** The timeout stays as it is after an `ASK` that came within half a second.

**Cost.** A pop may outlast its timeout by that much.

**Test.** `a_pop_with_a_timeout_answers_ask_in_the_same_words`.
