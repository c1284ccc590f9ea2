# 1641 The start of a late pipeline ran

Subject: clients. Kind: bug. State: current.

A node reads on while a write waits for its probe, since the close is behind all of the pipeline.

**Found** by a tester of the fixes for stock clients (a model), as second-clients-7. Release 0.2.0 has it too.

**How it showed.** A pipeline of 1 MB arrived after its client had timed out and closed. Its first `SET` undid a confirmed one.

**The cause.** A connection whose first request waits was read only 256 KiB ahead. And the probe was extended eight times at most, which was meant as round trips and counted reads.

**The fix.** Such a connection is read up to 64 MiB, if the node has the room, as at a gateway. Reads of 1 KiB or more use no extension up. The probe still ends after half a second, so that a bulk load goes on after a lost packet.

**Cost.** That half second, and the buffer, only after evidence of a delay.

**Test.** `the_start_of_a_long_pipeline_that_arrives_late_undoes_nothing`.
