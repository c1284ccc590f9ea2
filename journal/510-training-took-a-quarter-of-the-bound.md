# 510 Training took a quarter of the bound

Subject: memory. Kind: bug. State: current.

The trainer of dictionaries has fewer buckets.

**How it showed.** `torture --duration 60s --state-dirs --seed 37004` found a node at 68.8 MiB, against its bound of 65.9. Other runs of the seed came to 97% to 100% of the bound.
No answer was wrong, and the node's buffers were only 2 to 4 MiB.

**Cause.** A profile of the heap showed 10 MiB in Zstandard's trainer, which counts pieces of the samples in 2²⁰ buckets however few the samples are. [The ledger](109-one-ledger.md) allows 24 MiB for the whole process, and knew nothing of that.
It is held for a tenth of a second in each round, and longer on a busy machine, so a node passed its bound only if a round met a burst of other work.

**Fix.** The trainer has 2¹⁷ buckets. It then takes 2.6 MiB in all for the largest samples, where it took 11.1. The same seed came to 87% of the bound, in one run.

**Cost.** That setting is in Zstandard's experimental interface, and takes one `unsafe` call. The ratios of `examples/codecs.rs` moved by -1% to +4%.

**Test.** `training_takes_a_small_part_of_what_a_node_may_take_beside_its_lanes`.
