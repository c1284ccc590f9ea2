# 4009 A long value's readers went back and forth

Subject: clients. Kind: bug. State: current.

A read whose reply no front could carry does not count towards a crowd.

**Found by** fronts8-15.

**How it showed.** Sixteen clients of go-redis read a value of 1.5 MB. As the fronts came, each got `MOVED` as its call's error.

**Cause.** The owner steered the readers to fronts, and then declined their batches for their length.

**Fix.** Such a key raises no fronts, and steers nobody. **Cost.** None: its fronts served no read.

**Test.** `readers_of_a_value_that_no_front_could_carry_are_no_crowd`.
