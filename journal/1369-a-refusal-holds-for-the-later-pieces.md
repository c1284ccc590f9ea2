# 1369 A refusal holds for the later pieces

Subject: clients. Kind: bug. State: replaced by 1374.

Once a request of redis-py has got `TRYAGAIN`, the rest of its pipeline gets the same for that slot, so that the library's repeats keep their order.

**Found** by a tester of these fixes (a model), as mended-clients-6. Release 0.2.0 has it too.

**How it showed.** A pipeline of 200 `RPUSH`es met the end of a restore. It raised nothing, and left its list out of order, 20 times in 40 restores.

**The cause.** The first piece was refused, the lane opened, and the later pieces ran. redis-py then sent the refused commands again by itself.

**The fix.** The slot stays refused on that connection while the input [may be the same pipeline](1356-which-writes-of-a-repeat-are-refused.md), for up to 0.2 s after the last real refusal. The limit is needed because repeats of long commands look like pieces, and the library gives up after 0.4 s.

**Cost.** Such a repeat can be delayed by 0.2 s. A client that pauses for longer between two pieces can still have them swapped, which [1374](1374-redis-py-repeats-no-part-of-a-pipeline.md) has since fixed. The tester's case, with 40 threads on busy cores, still gave one such list in 20 restores. I did not trace that one.

**Test.** `no_piece_of_a_pipeline_overtakes_one_that_a_restore_has_refused`.
