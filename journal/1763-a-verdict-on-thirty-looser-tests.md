# 1763 A verdict on thirty looser tests

Subject: testing. State: current.

Of thirty places where a test or a checker became less strict between 0.1.0 and 0.2.0, this says which are strict again, and why the others stay.

A reader of the history (a model) made the list. Each verdict is by a fixer (a model) who did not write the change. Those marked † are taken over from the fixers of those parts, and from [1556](1556-seven-looser-tests.md), and were not tried again.

| |the loosening|verdict|
|---|---|---|
|1†|Tests of keys that `FLUSHALL` misses became tests of `CLUSTERSCAN`.|Two are back as known bugs. The third case has an entry, and no test.|
|2†|A test demanded that a write before a close be lost.|Restored, as `a_client_may_idle_write_and_close_without_reading`.|
|3†|The test of a false backup status checked only an age.|Restored, as a known bug.|
|4|The known bug of congestion at two hosts passed with another workload.|Restored, as a known bug with an entry. By all that the controller hears, it is a link that keeps breaking, which promise 3 gives half a second. [1061](1061-a-saturated-host.md) has the options.|
|5|Thirty restarts allowed any number of `UNCERTAIN` replies.|Restored, and [the bug is fixed](1643-a-parity-and-an-owner-change-apart.md).|
|6|The test of rooms turned ioredis's resends off.|Restored. Both forms run. An event may now come only as often as that very event was written to a socket, and late only if it was sent again. Before, any resend excused any repeat. A round still awaits all its sends, since order is promised only for one connection.|
|7†|The test of a floor's release lost its stalls.|Restored.|
|8|The suite runs fewer tests at once.|Stays, and `starvation.rs` starves nodes on purpose. See [1760](1760-a-burst-ended-a-slow-nodes-time-as-a-suspect.md) and [1762](1762-four-ways-for-one-test-to-fail.md).|
|9†|A round of slow requests is void after 50 ms without a core.|Made up for: a turn's CPU time is bounded in void rounds too.|
|10†|The recorded check's ioredis was not stock.|Restored. At its defaults it has no handler of ours.|
|11|The order in a pipeline was checked only in calm.|Restored for go-redis, for ioredis, and for node-redis's transactions. redis-py's is checked unless the library has split it. The "pipelines" of node-redis and Lettuce are separate commands, each routed and redirected by itself, so they stay checked only in calm.|
|12|The controllers slept through the pause of an overloaded node.|Restored. One `WATCH` makes the node keep its lane through that pause, as every node did when the test was written.|
|13†|Subscribers could miss messages around any fault.|Restored. The checker has no such excuse.|
|14†|A stripe may stay halted if it is unverified.|Stays. These are promise 4's two conditions, by the simulator's own count.|
|15†|Queues on a closed lane were not counted.|Restored. They are counted once every node is back.|
|16†|A reshape need not end if the product says so.|Restored. The simulator counts hosts and racks itself.|
|17†|`status` may call keys refused on an old report.|Narrowed to a running node's closed port, which is a known issue.|
|18†|Racks may be crowded though none is away.|Restored.|
|19|After `ASKING` or `WATCH`, a late write is judged from when it was sent.|As strict as the promise, which is about a write that its lane has left and come back behind. The old rule also forbade a new write on an old connection. That described a mechanism, and such a write is linearizable. All other connections keep the old rule.|
|20†|An old vote that is put back counts as a node's failure.|Stays. The promises count a spoiled state directory so.|
|21|The recorded check allowed three things in reshapes and losses.|Its operator now says `--unverified-keys` only if most hosts, and at least k, were destroyed. It allows the memory of the narrowest code that the episode has asked for, in place of the narrowest there is. `CLUSTERSCAN`'s error stays: it is one exact text, only for a scan that overlaps a reshape, and no wrong answer.|
|22†|`OVERLOADED` and `ASK` count as harmless refusals.|Stays. The checkers hold both to "not applied".|
|23†|No torture run had I/O threads.|Restored, as `nodes_that_use_io_threads_break_no_promise`.|
|24|Failing seeds, and goals of the reshape, became tests that are expected to fail.|Two seeds [are fixed](1454-protected-once-the-nodes-know-it.md) as far as the promise goes. The third and both goals are still known bugs with their assertions. A reshape's longest lane may be 1.5 times a new cluster's only in the step to 14 hosts, and 1.1 in the others.|
|25|The bounds on a rebuild's pace were widened.|The model of the link became harsher. See below.|
|26|A stopping node's held `WATCH` expected no reply.|Restored. The script takes the node on as the real driver does, and gets `MOVED`.|
|27|A failover may dial, and a join may move 2.4 times its lanes.|`a_failover_needs_no_new_connection` is restored. Of 48 joins, 16 move over twice their lanes, and the most is 2.29. That is the price of [a small slot map](783-a-small-slot-map.md), and no promise. The old factor of 2 now bounds each run's six joins together, which take 1.73 to 1.76.|
|28†|The gateway is compared with Redis under `--divide transactions`.|Stays. The default refuses those on purpose, which the same test checks.|
|29|Each planted bug is hunted only in the seeds that are aimed at it.|As strict. Fewer seeds can only make a catch harder, and every rare path is still demanded. A restore beside a short stripe would only be refused, which scripts check. Seeds with no `WATCH` add the quick failover of data lanes, which a watch turns off.|

## The pace of a rebuild

The old model had no spans and no queue. So the code from before the change was run on today's model.

| |old bound|today's bound|old code|today's code|
|---|---|---|---|---|
|the link that an urgent repair uses, in the second after a delay of 8 ms begins|99%|95%|96.6%|95.5%|
|the longest round trip of 18 heirs on a thin link|7 ms|9 ms|479 ms|8.35 ms|
|the same for eight nodes on a short link|1.6 ms|2.72 ms|2.24 ms|2.4 ms|

The old code misses all three old bounds there. But the first test hid a difference: 8 ms is the edge of what an urgent repair bears, and today's code falls to 51% in the third second before it fills the link, where the old code kept 97%. At 9 ms both yield for two seconds. The test now also demands the old 99%, over ten seconds, at 7 ms.

## Later changes, read by a second fixer

|test|verdict|
|---|---|
|`a_pod_of_many_sizes_holds_more_than_one_of_its_smallest_hosts`|Stricter than its known bug: the same fleet and bound, and a repair too.|
|`a_lane_with_no_byte_free_gives_jobs_to_workers_and_expiries_to_keys`|As strict. It needs all seven requests where one of two would have done. The overdraft is given by hand, but `full_queue.rs` has a node's own, and a known bug keeps the rest.|
|`a_floor_that_the_link_cannot_carry_builds_no_long_queue`|The same bound, written as a number.|
|The controller's fake node in a reshape|Its new field defaults to the former behaviour.|
|`a_worker_that_waits_for_several_slots_gets_no_refusal_in_an_overload`|As strict about the gateway. A scripted node refuses the third poll for certain, and the worker must still get the job. That a real node's refusal has this code, and applies nothing, is left to the tests of overload.|
