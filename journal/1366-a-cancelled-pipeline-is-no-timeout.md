# 1366 A cancelled pipeline is no timeout

Subject: clients. Kind: bug. State: current.

The writes of a client that hangs up at once are remembered for 2 s at most, and a refused repeat stops the writes that build on it.

**Found** by a tester of these fixes (a model), as mended-clients-3. No release had the bug.

**How it showed.** An asyncio task was cancelled just after it had sent `DEL` and `RPUSH`. Ten seconds later another pipeline's `DEL` was refused as a repeat, and its `RPUSH` of another value ran. So 19 of 80 lists held both values.

**The cause.** [1356](1356-which-writes-of-a-repeat-are-refused.md) made `DEL` a write that must not run again, and equal `DEL`s are common. Each write was matched by itself, for 60 s.

**The fix.** A client that hangs up within 0.2 s of its request has not timed out, and repeats at once or never. Its writes are remembered for one to two seconds.
Behind a refused repeat, the pipeline's other writes to that slot are refused too, unless they only overwrite.

To forget such writes altogether would double those of a connection that the network resets.

**Cost.** Within those two seconds an innocent pipeline can still get `UNCERTAIN`. In a true repeat, writes that never ran the first time can now be refused with the others.

**Test.** `a_cancelled_pipeline_is_soon_forgotten_and_makes_no_other_run_by_half`.
