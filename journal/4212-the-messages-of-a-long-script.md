# 4212 The messages of a long script held its node

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-5. A script with 1.4 million events made a `PING` wait 450 ms, and one with 500,000 messages had its node declared cut off.

**Cause.** The commit copied each message, and the broker routed and sent a batch in one step.

**Fix.** The commit hands the list over whole. A receipt sees one sample for each channel, which the coroutine has picked. The broker routes or sends 1,024 messages of a batch in a step, and counts messages towards its turn. The batch stays one, so its order and its reply's ticket are as before.

**Cost.** Messages from other lanes can come between those of one script. The turn of the commit still reads each message's length.

**Test.** `the_thousands_of_messages_of_a_long_script_all_come_in_order` guards the slices. The case measures the turn.
