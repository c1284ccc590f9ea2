# 4520 A recorder was blamed for its damage

Subject: testing. Kind: bug. State: current.

The simulator's oracle no longer requires a node to keep a recording that the simulator itself has destroyed.

**Found by** seed 217, as a "needless rebuild". Other sweeps have had that failure in a few of 10,000 seeds, untraced.

**Cause.** The simulator damaged one recorder's file, and its node rightly dropped it at the next start. Any other damaged lane fails its place, which then has nothing to keep. But a recording has a twin, so the place stood, and the oracle asked for both copies.

**Fix.** The oracle leaves out the very pages that it has been told are damaged. A node that drops a sound recording is still caught. The product is unchanged.

**Test.** The seed, and the tests in `checks/loss_oracle/tests.rs`, which drop sound pages and must be caught.
