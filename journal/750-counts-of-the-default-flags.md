# 750 Counts of the default flags

Subject: testing. State: current.

`cargo xtask counts` takes its nodes' settings from the parser of `stripewell node`, and so pins a read that is verified.

**Problem.** The counted nodes of [120](120-a-guard-with-no-clock.md) had state directories and `verify_reads: false`. No real node can run like that, since a state directory forces verification.
The tool had a copy of the settings, which nothing tied to the product's. An audit found this by reading both. A change that doubled the cost of a read's checksums would have passed the guard.

**Options.** Setting the one field to `true` mends today's counts, and leaves the copy to drift again. A `Default` for the settings would be a second place beside the flags, where the state directory's rule lives.
So the tool parses `node --controller ... --state-dir ...` with the product's own code. It replaces only the seeds, the clocks and the kernel's figures.

**The honest counts of d1a272ec.** These are the owner's instructions for one request. They were counted on that commit's source, with verification on and the default limit on clients.

|request|pinned at d1a272ec|with default flags|ratio|
|---|---:|---:|---:|
|GET, 1 deep|5,662|12,920|2.28|
|GET, 16 deep|3,451|10,730|3.11|
|SET EX, 1 deep|39,377|39,635|1.01|
|SET EX, 16 deep|31,892|32,172|1.01|
|EXPIRE, 1 deep|26,746|27,358|1.02|
|EXPIRE, 16 deep|19,653|20,260|1.03|
|GET compressed, 1 deep|12,073|18,671|1.55|
|GET compressed, 16 deep|9,862|16,478|1.67|
|SET EX compressed, 1 deep|61,591|61,913|1.01|
|SET EX compressed, 16 deep|53,985|54,329|1.01|
|HGET, 1 deep|6,072|12,317|2.03|
|HGET, 16 deep|3,851|10,087|2.62|
|HSET, 1 deep|39,521|40,383|1.02|
|HSET, 16 deep|32,072|32,956|1.03|

Allocations, packets and bytes are as they were pinned, and a parity's instructions are within 0.2%. So the higher pins are no slowdown: compare later work with the third column.

Of the 7,279 instructions that verification adds to a pipelined GET, the hash's inner function takes about 3,400.

**What the counts still cannot see.** Lanes are of 8 MiB, since valgrind has too little address space for real ones, and the sockets are left out.

**Test.** `the_counted_nodes_verify_their_reads_as_any_with_a_state_directory_does`, and the pins themselves.
