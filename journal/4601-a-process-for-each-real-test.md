# 4601 A process for each real test

Subject: testing. Kind: bug. State: current.

CI runs each test of real processes in a process of its own, so a close by one test is never delayed by another.

**Found** by reading, as the family of [1689](1689-a-new-process-held-a-tests-reset-back.md). A child that is starting holds copies of all its parent's sockets until its `exec`, and the tests start many a second to ask for the status. That entry measured 8 late closes in 160 beside three such threads, and mended one test.
At least seven more close a socket and at once resume a process, end a pause or send the request that must come second. They are in `hangups.rs`, `gateway/hangups.rs` and `gateway/left_writes.rs`.

|option|verdict|
|---|---|
|Disconnect in place of closing.|It sends a reset, and most of those tests are about an orderly close.|
|Wait after each close until the kernel shows the socket as orphaned.|Each new test would have to remember it.|
|**One process for each test.**|Chosen. No test changes, and the log has each test's time.|

A test could count on an earlier one to raise the limit on open files, so `TestCluster::launch` now does that. Floods no longer take turns in CI. A plain `cargo test --test real` still shares one process.

**Sleeps.** Four tests slept for a client's timeout from their own write, while the server counts from its read. They now first wait until the kernel shows the request as read. One also waits for the write to have run.
