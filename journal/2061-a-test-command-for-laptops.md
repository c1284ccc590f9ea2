# 2061 A test command for laptops

Subject: testing. State: current.

`cargo xtask test` runs the test programs that need only CPU and little of it, and `cargo xtask ci` runs the rest.

**The problem.** The README's one command installed 17 packages as root, built three releases, and ran 662 tests of real processes. On a slower machine it failed after 44 minutes, in two tests that time a node's turns.

|option|verdict|
|---|---|
|Choose tests by a list of names.|The list would rot, and a new slow test would join it unseen.|
|Mark slow tests `#[ignore]`.|That mark already means a test that only a person runs.|
|**Choose by test program.** One table in `suite.rs` names those that are not quick.|Chosen. Both commands read the same table, so no program is run twice or left out, and a name that no longer exists is an error.|

**What went where.** These are CPU seconds of the dev profile, from one run beside other work.

|program|CPU s|command|
|---|---|---|
|the simulator's scripts|359|`ci`|
|the model of leases|164|`ci`|
|commands, which are compared with Redis|84|`ci`|
|the keyspace's three largest|53|`test`|
|capacity|24|`test`|
|100 seeds, in a new program|about 45|`test`|
|nine new scenes on real processes, one at a time|57 s on the clock|`test`|

The simulator's scripts would have fitted in ten minutes here, but not on a laptop of half this speed. The nine scenes judge only safety, so a starved node makes them slower and not wrong.

**What a trial as another user found.** It ran with no root, on two cores, with a dozen programs on its path.

- Three unit tests of `node-server` attach a packet filter to a TCP socket, which this kernel allows only to root. That program is now in `ci`.
- After a plain `cargo test`, `cargo xtask test` built `ring` and 28 crates again. Cargo gives the task runner its `CARGO_PKG_*` variables, the runner passed them on, and `ring`'s build script watches them. The tests that ran Cargo had known that, and the runner had not.

**CI.** It builds one old release in place of two, without LTO, and installs the clients meanwhile. The simulator's programs run side by side, on every core and not on eight. It goes on after a failure, since a run takes too long to find one failure at a time.
The tests of real processes still run one for every four cores ([1110](1110-tests-that-starve-each-other.md)). They were not given the simulator's work to share their cores with, for the same reason.
