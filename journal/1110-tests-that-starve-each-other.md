# 1110 Tests that starve each other

Subject: testing. State: current.

The suite now runs one test for every four cores, because with one a core the tests' clusters gave each other failures that no test had planned.

**The problem.** Two whole runs on another machine each failed in one test of 447, which passed everywhere else. For the second, `a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back`, only the test's name was kept.

With 32 tests at once, about 100 processes were runnable on 32 cores in the first minute, and the run took two hours of CPU. A node that gets no core for 100 ms now loses its parities, where 0.1.0 allowed 500 ms.
One test also had Cargo build the next release while the tortures ran.

## What a starved run showed

That run was beside eight builds for most of its time. Three tests failed.

|failure|cause|change|
|---|---|---|
|A restart logged three lines for one return.|A line was due whenever no lane was returning, which can also be so between two batches.|It is due once the cluster is whole, or after 3 s with no return.|
|Slow scripts changed the map, and the log named no silent node.|A node that misses a roll call loses its parities while the map still calls it up, so nothing was logged.|The controller names it.|
|A restore into a full cluster failed for one lane, and advised `--skip-damaged`.|The lane had no memory for 2 s. Why is unknown, and three runs with random pauses did not repeat it.|The command waits half of its stall timeout while the nodes retry, and advises more nodes.|

The test of slow scripts voids a round if the kernel shows that the silent node waited for a core. That took 350 ms of 500, and now 50 of 100 also count, since that can miss a roll call. This is looser.
A void round is no pass, so a turn that is always too long still fails the test. One that is only sometimes too long can hide on a loaded machine.

**The failure that began this was never reproduced**, in 17 runs: alone, ten at once, and with a node stopped for up to 250 ms three times a second.
By the order of the log it came about 40 s into a test of 100 s. The guess was an early `OOM` after a false alarm, which the runs with stops did not bear out.
The test also took it that a node with only parities exists at one moment, which a false alarm can undo for a while. It now waits for one.

|option|verdict|
|---|---|
|Run a failed test again.|It would hide every bug that needs a race.|
|Give the tests' clusters longer timeouts.|They would no longer test the defaults.|
|**Fewer tests at once**|No test's limit, load or seed changes, and the suite takes longer.|

The price is that the suite no longer starves nodes by accident, which found the three flaws above. `cargo test -p stripewell --test real` still runs one test a core.
