# 1040 A separate check of the second release

Subject: testing. State: open.

No run found a lost or stale key, but neither long check passed: torture keeps finding a small node up to 3% over its bound on memory, and clients that time out on starved cores still repeat writes.

All runs were on one shared machine, with fresh seeds. Every run is listed, and no limit was changed.

## Torture

Each run had 12 nodes at 4+2 with state directories, on four cores. A run ends at its first failure. Every history was linearizable.

|build|seed|ran for|faults|verdict|
|---|---|---|---|---|
|a draft of fc9801bd, dev|125001|2.5 min|53|Passed, at 99% of the bound.|
|b7e34b75, dev|105762|4 min|27|**A stall**: `status` kept taking over 3 s. Other work had most of its cores.|
|b7e34b75, release|694926|8 min|114|**Memory**: 73.0 MiB, where the bound was 72.6|
|b7e34b75, dev|117625|6 min|122|**Memory**: 71.2 and 71.0|
|b7e34b75, release|184609|9 min|230|**Memory**: 76.0 and 74.1|
|b7e34b75, release|795198|12 min|337|Stopped for the next build, at 100% of the bound.|
|the same without c0288334|184609|7 min|162|**Memory**: 70.1 and 69.1|

**A wrong guess.** I blamed the loan of an idle backup's share to the logs ([1052](1052-why-the-suite-is-slower.md)), which af4cbec0 removes. The last row shows that a node passes its bound without the loan too.

The bound that fails is the one from a single node's own reports. The one that is judged from outside was never over 87%. In the one case that was read, the node had 176 lanes, whose files took 37 MiB for 27 MiB of pages. All nodes together, which is what promise 5 counts, then took about 85% of their bound.
The next step is to set such a node's resident pages against the ledger, part by part.

## The recorded check

|build|cores|episodes|requests|breaches|
|---|---|---|---|---|
|9f517f96|shared, at a load of 150 to 260|24|8.1 M|in 7: P3 and P57 in 4, P82 in 3, P80 in 2, and P1, P54, P55 and P76 in 1 each|
|9f517f96|three episodes on four|72|12.0 M|P56, P57 and P3 in 1 each|
|4f437a59, with changes|two episodes on under one|7, and 1 that could not start|1.5 M|P3 or P57 in all, P55 in 3, P1 in 2, P54 in 1|
|a draft of fc9801bd|three on four|6|1.2 M|P22 and P82 in `reshape-large`|
|b7e34b75, the first 8 min|five on eight, starved by other work|8|8.0 M|in 7: P3 in 6, P57 in 4, and P1, P54 and P55 in 1 each|
|b7e34b75, the next 22 min|five on eight|112|23.2 M|P22 in 2, P81 in 1|

The last two rows are one run, from seed 442694000.

- **P1** was always a read-back through a library that kept timing out or getting `OVERLOADED` for 15 s. No key was old or missing.
- **P54 and P55, still open.** Increments ran twice after timeouts, also with [1031](1031-a-write-that-comes-again-after-a-timeout.md). redis-py also reported three transactions as conflicts that had timed out and run.
- **P22, still open.** With 75 MiB mostly in twelve large values, six nodes took 391 MiB (`large`, seed 442694108), and twelve took 666 MiB in a reshape. Promise 5 does not cover data in so few slots, but the check does not excuse it.
- **P81** (`queues`, seed 442694105). Three blocked clients were cut off from their node for 15 s, and had heard nothing 10 s later. TCP's retransmission would be due only after that, which may explain it. That was not traced.
- **P80.** Starved consumers could not empty their queues in 40 s, and the judge calls what is left lost. It accused only as many queues as were not emptied. Their contents were not read.
- **P56** was a watch that ioredis lost, before [1030](1030-a-lost-watch-leaves-a-mark.md). **P76** was a `go-back` that never caught up, before c930602c.

Seven episodes are new. They put restarts, empty updates, split votes and outages of the controllers amid a reshape, and stock clients beside noisy and lossy hosts.
A new rule accuses a stopping node that closes a connection on a write whose value is then seen. None of 2,568 such writes was seen.

## The allowances

|allowance|what it also excused|now|
|---|---|---|
|a blocked client of a destroyed host|a late wake-up by the host once it was back|It needs a power cut, and a pop that got no answer.|
|a cursor's error in a reshape|any such error in the episode|The scan must begin before the reshape has ended.|
|clients wait for `LOADING` in an import|an import that succeeds and closes nothing|Its success starts the clients too.|
|X35, a message whose node fails|a message that is lost in a planned stop with no other fault|It needs another fault. It still excused 205 messages.|
|X36, a subscription amid faults|one that is made amid any fault, until 3 s after protection returns|**Unchanged, and wider than promise 9.** It excused 691 messages, beside 756,000 that were heard.|
|X27, a watch that ioredis loses in a crash||Removed.|

The third had also hidden a fault of the guide, which had applications turn to Stripewell before the import had closed it.

## Attempts as a user

|attempt|result at b7e34b75|
|---|---|
|Counters of 11 shapes, through redis-py and a gateway, across drains, a join, restarts and changes of the code|No error in 37,659 requests. An earlier build gave `UNCERTAIN` for a long command in a stop.|
|A host is stopped, killed or frozen, and replaced empty, while the controller restarts or its store is set back or emptied. Two others die as soon as `/readyz` agrees.|No key was wrong in the 12 cases.|
|ioredis holds watches for up to 3 s, through nine kinds of fault|None of 2,900 was lost. An earlier build lost 10 in reshapes, and one when all nodes were killed.|
|A program reads a slow write's reply, and closes|An earlier build gave the next equal write a false `UNCERTAIN`. The fix was tried only on its own branch.|
|`restore --lost` with an old store and a slow clock|It ends. An earlier build closed every slot and made no progress.|

## The changed tests

|test|verdict|
|---|---|
|the void rounds of `slow_requests.rs`|**Looser.** A wait of 50 ms for a core now voids a round, where it took about 350. A void round is no pass, so only a fault that is rare can hide.|
|one test for every four cores|No test has changed, but the suite no longer meets starvation by chance.|
|the simulator's halted stripes|**A new excuse**, for unverified stripes. Its first form was wider than promise 4, and it now has both conditions.|
|the simulator's count of queues|**A new excuse**, for a lane that a stalled flush has closed. Keys had the same one.|
|the simulator's wait for a reshape|It trusts the product's word that a reshape is held up, which now covers racks too.|
|`a_floor_is_released_only_once_the_last_key_that_it_hides_is_deleted`|**It has no stalls now.** Its assertions stay.|
|congestion at two hosts|The known bug became a test with another workload, in which those hosts carry three times their share. With equal traffic they still count as faulty.|
|the rooms of socket.io|As strict about the server. Its client no longer resends, and ends each round before the next. The repeats that it had seen were not traced.|
|the ranges after a death, and the oracle of forks|Each was loosened, and then made as strict again.|
|the pinned counts|They rose by about 1%.|
