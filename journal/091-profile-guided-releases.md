# 091 Profile-guided releases

Subject: speed. State: current.

Releases are profile-guided, on a training that is not the benchmark.

**Problem.** A profile gained 5% to 16% in the prototypes ([050](050-where-the-cpu-goes.md)). But a figure from a build that nobody can repeat is worth nothing, and neither is a gain on the benchmark alone.

| how | for | against |
|---|---|---|
| a profile in the repository, used by every release build | `cargo build --release` gets the gain. | It fits one compiler and one commit, and goes stale without a word. Not built. |
| `cargo-pgo` | It is maintained. | It replaces two compiler flags and a merge, while the work is in the training. Not used. |
| **`cargo xtask release`** | It trains on the code that it builds. | It takes two builds, and needs rustup's `llvm-tools`. |

A plain build still needs only Rust and a C compiler. `--version` tells the two apart, and `measure --profile-guided` gives each a column.

**The training** is `tools/release/src/training.rs`. The compiler optimises for size whatever never ran, so a narrow training would make a rebuild or a hash slower to make
`SET` faster. Two clusters, one with state directories, take six loads of strings and seventeen commands on sessions, counters, hashes, sets, sorted sets and a script, and lose a node. No load has the
benchmark's settings, nor either cluster its shape. TLS, transactions and backups are not trained.

**The gain**, at `0a0db12`, on the benchmark's usual mix. Eight nodes at 4+2 of each build ran side by side, with state directories, on a machine that other work was
overloading. These are medians of seven paired rounds, with the least and the greatest:

| the plain build's CPU for each operation, over the profile-guided one's | 16 deep | unpipelined |
|---|---|---|
| in our own code | 1.18 (1.12–1.31) | 1.21 (1.17–1.35) |
| with the kernel's | 1.12 (1.08–1.28) | 1.14 (1.05–1.19) |

**What failed.** A process writes its counts only when it exits by itself. `up` kills its children, so the training starts its own. The controller had no handler for `SIGTERM`, and so would have been
compiled as dead code; it now exits with 0. Debian's `llvm-profdata` is years older than the compiler's LLVM, so the toolchain's own is used.
