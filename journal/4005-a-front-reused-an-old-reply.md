# 4005 A front reused an old reply

Subject: clients. Kind: bug. State: current.

A reply now answers only the equal reads that directly follow its request.

**Found by** k40.

**How it showed.** In `GET hot`, `GET other`, `GET hot`, the last read was older than the second, in 44% to 89% of the pipelines.

**Cause.** A front answered every equal read in the input with the first one's reply, across reads of other slots. One node never does that.

**Fix.** That reuse is deleted. **Cost.** A pipeline that alternates between a hot key and the front's own keys takes a round trip to the owner for each read of the hot key.

**Test.** `a_read_at_a_front_is_no_older_than_an_earlier_read_of_another_slot`.
