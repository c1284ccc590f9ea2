# 3853 The release for arm64 is checked under emulation

Subject: testing. State: current.

`cargo xtask release --arm64` cross-compiles the program, and first runs the tests of coding and formats under `qemu-user`.

## The problem

The coding had a NEON kernel, and the prefetch an instruction for ARM, but no task built or ran them. A cluster may mix processors, so a parity, a checksum or a stored byte that differed would be silent damage.

## Options

|option|verdict|
|---|---|
|Run the emulated tests in CI.|They need a second build of most dependencies, and a toolchain that CI has no other use for. That is over the two minutes that CI could spare.|
|**Run them in the task that makes the packages.**|Chosen. No package for ARM is made without them.|
|Guide the ARM build by a profile.|The training has timeouts that an emulator would stretch, and its counts would be an emulator's. On an ARM machine, plain `cargo xtask release` makes a guided build.|

## What ran

Rustup's target, and Debian's cross compiler and emulator, were enough. Nothing in the product had to change. Every kernel agreed with the reference, all 83 unit tests of `stripe` passed, and so did the golden files of messages, lanes and backups.

The packaged program also ran four of the eight nodes of a cluster at 4+2, beside four on x86. After 10,000 writes and the death of one node of each kind, every value was right, and a scrub found every page sound. That was one run, after a first whose client followed no `MOVED`.

Emulation on x86 keeps x86's ordering of memory, so it cannot show a missing barrier. It says nothing of speed either. XXH3 uses its library's NEON code, and a delta's difference the portable loop.

The image's binary now loses its line tables, as the packages' does. Its symbols stay, for backtraces. The chart already had the settings that a trial of new users had missed.
