# 3960 The last checks

Subject: testing. State: replaced in part by 3970.

An hour of torture failed on a bound that the test had worked out wrongly, and 15 of about 14,000 fresh seeds failed, none with a loss or a wrong answer to a client. The manual is shorter, but not as short as its goals.

## Torture and a node's old lanes

The hour failed after 36 minutes. A node had been killed in a drain, and was started five minutes later on its old directory. It held 51.3 MiB after 0.2 s, against the 44.1 that a node with no lanes may take.
The test forgot an address's lanes after two episodes, though a directory keeps them for as long as its node is down.

|option|verdict|
|---|---|
|The node frees old lanes before it has a map.|Never. They may be the only copy.|
|The test keeps a stopped node's lanes for one more episode.|That excuses a leak for the whole episode.|
|**For 5 s after a start, the lanes of that address's last sample count too.**|Chosen.|

That is looser than before, for those lanes and those seconds, as a second reader found. The promise now says that a replaced node's lanes count apart *until it hears* that they were rebuilt. Its old words could not be kept by a node that is down.
The test can still fail wrongly if a restarted node hears no map for 5 s.

## Two seeds

On the build before [3920](3920-a-held-watch-is-answered-within-a-second.md), about 5,000 fresh seeds gave two failures, and no loss or wrong answer. Both are requests that wait for a locked key.

**41004183.** With five nodes away and the map at a standstill, a request was still being run again, and meeting a lock, 5 s after the faults had ended. It should have been refused. The seed has tickets and long scripts.

**41000987.** In the audit of a partial cut, a `SET IFEQ` had no answer within a second.
Its slot's keys were locked by long requests, other writes had waited there for 0.6 to 1.5 s, and a round trip took 15 ms before its detour. Reads of the same keys took 21 ms. So the guess is a queue behind the lock that the detours made longer.

Neither is traced further, and a seed makes no lasting test.

## Thirteen more

Another 9,000 or so ran on later builds, and thirteen failed. Nine of those were replayed on the earlier build too, and failed alike.

|seeds|failure|state|
|---|---|---|
|42000260, 42002769, 42003852, 1000042000105|A controller panicked. [The grace for a pod that stalls](3601-a-roll-call-as-the-network-fills.md) looked up the pod of a stopped node that had left the map.|Mended, with those seeds as its test.|
|42000523, 42003284|The gateway never answered a request.|Untraced.|
|42001325, 43001772, 43003219|A write was not served in a partial cut.|Untraced.|
|43002809|A node was left without the map.|Untraced.|
|42002199|A node dropped a lane that was not whole again yet, which costs a rebuild.|Untraced.|
|42002472, 500042000349|`status` said something false for longer than it may.|Untraced.|

The panic had passed 7,000 seeds before these four met it. So a few thousand clean seeds say little, and the 10,000 that a change needs are not too many.

## A test that listed a loss too early

`a_restore_is_not_repeated_after_a_reshape_and_a_loss` failed 2 of 13 runs on a busy machine. It listed the loss once, before every restarted node had called, and the restore then rightly refused to give up more. It now lists the loss again, as the runbook tells an operator to. Its assertions are the same.

## Recordings left no slack

`a_long_outage_refuses_writes_before_memory_passes_its_promise` failed in the whole suite, with 549.5 MB on six nodes against 546.3. It had failed in the same way [before](3405-what-the-whole-suite-found.md), when a cache got the blame.
Recorders could spend a node's whole fixed allowance of 16 MiB, and the lanes take 1.63 of the 1.7 times the data. That left 3 MB a node for all else that grows in an outage. Recorders now spend three quarters of the allowance. The test is unchanged.

## The manual

The design lost its thresholds and its cases for each library, which are beside the code, and went from 13,900 words to 11,400. The names of tests left the promises and the known issues for the page on testing.
The goal of 6,500 words would have meant dropping rules: the design names over a hundred, and the simulator plants a breach of each.

A second reader found four limits that the cut had lost or made false, and they are back. So a cut needs such a reader as much as a change of code does.

## Left for later

- The pod has [not passed](3651-a-pod-of-24-servers.md) on separate machines, so 240 servers were not run again. It needs machines whose plain round trips are not late.
- 99.9% beside a sick host needs that host's own keys to be served elsewhere within a second, at no cost to the others ([3203](3203-the-pod-on-a-quiet-machine.md)).
- A `SET` of 100 KB, `HSET` and short lists are the widest gaps in speed.
- CI makes no release, so it did not notice that `cargo xtask release` was broken.
