# 519 Room was given twice

Subject: rebuilding. Kind: bug. State: current.

An heir that awaits its length keeps its room.

**How it showed.** With [518](518-heirs-took-the-room-of-the-logs.md) fixed, some nodes of its test still got 5 MiB more lanes than they had room for, and reached 98% of their `--memory`.

**Cause.** An heir learns its length only in the takeover, and takes no room until then. A report from that moment listed such lanes as empty, beside all the room.
Once they were whole, the controller took the report's word for their lengths, and promoted stand-ins into the same room. The node too let stand-ins be rebuilt in it.

**Fix.** A node lists no lane that awaits its length, so the controller keeps room for it until a later report. For its stand-ins the node reckons each such lane at the mean of its others.
The test of 518 then took 95% at most, in 24 runs.

**Cost.** The count of a node's lanes in `INFO` and the metrics lacks an heir until it has its length.

**Test.** `room_that_is_owed_to_an_heir_is_given_to_no_stand_in`, which fails without either half.
