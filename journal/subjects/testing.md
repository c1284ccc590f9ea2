# Testing and measuring: decisions

<!-- generated -->

- [015 The simulator](../015-the-simulator.md). Simulate the real code from a seed, and plant bugs to test the simulator. *Replaced in part by [117](../117-an-oracle-that-asks-no-node.md).*
- [016 Torturing real processes](../016-torture.md). Inject faults into real processes through proxies, without root.
- [017 How to measure without flattering ourselves](../017-measuring.md). The benchmark checks every answer, and hides no outage.
- [019 The baseline](../019-the-baseline.md). Compare speed with one fixed commit, `8b8ce71`.
- [044 A fuzzer of hostile requests](../044-a-fuzzer-of-hostile-requests.md). Fuzz with well-formed requests, and time every turn.
- [085 The benchmark's own queue](../085-the-benchmarks-own-queue.md). An open loop sends when a request is due, whatever is in flight.
- [097 Leases beside returns](../097-an-adversary-for-leases-with-layers.md). The leases' adversary hurries, and a voter counts only while its pages hold the same place.
- [098 Every short history, on the real code](../098-searching-every-short-history.md). Search one small stripe exhaustively, by playing each history from the start.
- [117 An oracle that asks no node](../117-an-oracle-that-asks-no-node.md). Judge losses by what the simulator destroyed, and by the maps.
- [118 Tests on a crowded machine](../118-tests-on-a-crowded-machine.md). Mend the system or the judging, and lengthen no timeout.
- [120 A guard with no clock](../120-a-guard-with-no-clock.md). CI counts a request's instructions, allocations and packets.
- [132 A fair table beside Valkey](../132-beside-valkey.md). Compare with asynchronous replicas, and with their timeout tuned as well as at its default.
- [305 Tests that passed with their promise broken](../305-tests-that-passed-with-their-promise-broken.md). Promises 1 to 4 now name tests that fail under a breach of one line.
- [307 The recorded check](../307-the-recorded-check.md). The promises, judged from outside with no excuses: its faults, and its verdicts.
- [308 Verdicts of the recorded check](../308-verdicts-of-the-recorded-check.md). Each run's counts, and each breach with its cause.
- [370 What the fixes cost](../370-what-the-fixes-cost.md). CPU, memory and the time to fail over, beside d1f111d.
- [465 A review of the changed tests and promises](../465-a-review-of-the-changed-tests.md). One check had been loosened without need, and is back.
- [710 The simulator draws the recommended layouts](../710-the-simulator-draws-the-recommended-layouts.md). Most seeds now have a layout that the guide recommends, no seed has k ≤ m, and each planted bug is hunted only in the seeds that can catch it.
- [711 The scripts of forks, after the vote](../711-the-scripts-of-forks-after-the-vote.md). Each history that once forked the map is still played, at the nearest allowed code, and must now show that no fork happens.
- [712 The simulator attacks the vote](../712-the-simulator-attacks-the-vote.md). Seeds now aim faults at each vote, a fork of the map fails the run, and the oracles have lost their allowances for merges.
- [750 Counts of the default flags](../750-counts-of-the-default-flags.md). `cargo xtask counts` takes its nodes' settings from the parser of `stripewell node`, and so pins a read that is verified.
- [753 Torture judges memory from outside the node](../753-memory-judged-from-outside.md). Torture also holds each node to a bound that it works out from the controllers' map and its own writes.
- [771 Stock clients in the recorded check](../771-stock-clients-in-the-recorded-check.md). The recorded check plays a game through go-redis, ioredis and redis-py, and judges what those libraries return.
- [772 The vote's faults in the recorded check](../772-the-vote-in-the-recorded-check.md). Four episodes aim at the vote, and the check finds a fork from outside by putting marks on the map.
- [773 Verdicts of the recorded check, with the vote and stock clients](../773-verdicts-with-the-vote-and-stock-clients.md). No episode lost a saved write or forked the map, but on saturated cores stock clients still time out and run increments twice. *Open.*
- [820 A separate review of the tests and promises after the vote](../820-a-review-of-the-tests-after-the-vote.md). One test had been deleted without need, and three cases that release 0.1.0 kept are now conditions or limits of the promises. *Open.*
- [920 A separate check of handovers and quick failovers](../920-a-separate-check-of-handovers-and-quick-failovers.md). A separate check found no lost or wrong key in the stripes, two ways for a client to undo an acknowledged write, and one for an update to outrun a stop; all three are fixed, but a rebuild has become slow on shared cores. *Open.*
- [922 Two seeds judged](../922-two-seeds-judged.md). Of the two seeds that 833 blamed on the oracle, one is a narrow fault of the product and is now a known issue, and in the other the oracle asked the impossible.
- [1010 A separate check of queues, moves and reshapes](../1010-a-separate-check-of-queues-moves-and-reshapes.md). The recorded check now judges blocked pops, messages, large values, overloads, live imports and changes of the code, and its runs found no lost or stale key, but increments that clients doubled in planned restarts on busy cores, and a reshape that does not end while large values are rewritten. *Open.*
- [1040 A separate check of the second release](../1040-a-separate-check-of-the-second-release.md). No run found a lost or stale key, but neither long check passed: torture keeps finding a small node up to 3% over its bound on memory, and clients that time out on starved cores still repeat writes. *Open.*
- [1095 A user's round of moves, libraries and Kubernetes](../1095-a-users-round-of-moves-and-libraries.md). The newest Redis and Valkey move in and back, the 17 uses of libraries that we set out to gain all work, and the container image has still not been built.
- [1110 Tests that starve each other](../1110-tests-that-starve-each-other.md). The suite now runs one test for every four cores, because with one a core the tests' clusters gave each other failures that no test had planned.
- [1270 Faults at every step of a switch](../1270-faults-at-every-step-of-a-switch.md). Seeded tests strike a real source at each request of both switches, and a model of its servers checks who is taken for the master.
- [1379 The recorded check at a gateway](../1379-the-recorded-check-at-a-gateway.md). The recorded check also plays its game through a gateway, and counts an error in a planned stop as a breach while a host is spare.
- [1556 Seven tests that had become looser](../1556-seven-looser-tests.md). Of seven loosenings since 0.1.0, five are undone, one cost no strictness, and one stays as the price of two designs.
- [1763 A verdict on thirty looser tests](../1763-a-verdict-on-thirty-looser-tests.md). Of thirty places where a test or a checker became less strict between 0.1.0 and 0.2.0, this says which are strict again, and why the others stay.
- [2061 A test command for laptops](../2061-a-test-command-for-laptops.md). `cargo xtask test` runs the test programs that need only CPU and little of it, and `cargo xtask ci` runs the rest.
- [2450 A separate check of tickets, detours and long scripts](../2450-a-separate-check-of-tickets-detours-and-long-scripts.md). A recorded check by someone who wrote none of the code (a model) found no lost, stale or doubled write, and three lesser bugs that are now mended.
- [2460 An attempt to break tickets and the gateway](../2460-an-attempt-to-break-tickets.md). Someone who did not write tickets, the gateway's core or the packages tried to break them on real processes: no ticket ever ran twice, and the faults lay in the limits, in the reads beside a write, and in what used to need no write.
- [2807 An attempt to break gathers](../2807-an-attempt-to-break-gathers.md). Faults during repairs on real processes gave no wrong answer, no exit and no stalled repair that gathers had caused.
- [2950 A check of zones, gathers and shared reads](../2950-a-check-of-zones-gathers-and-shared-reads.md). A hundred episodes found no lost, stale, doubled or corrupt answer, though a few breached a time. Fourteen episodes are new, and they caught four planted bugs.
- [3155 An attempt to break the quicker writes](../3155-an-attempt-to-break-the-quicker-writes.md). The logs' budget, the cache of large blocks, the quicker `PFCOUNT` and the pop that moves nothing gave no wrong answer in 16 minutes of kills. Full nodes of 128 MiB peak 8 MiB higher than before.
- [3405 What the whole suite found](../3405-what-the-whole-suite-found.md). The cache of large blocks is gone again, since two tests of the promises on memory failed with it. A controller's start had a race, and two tests met fronts.
- [3450 A check of fronts, journals and eviction](../3450-a-check-of-fronts-journals-and-eviction.md). No read at a front was stale, and no saved write was lost or doubled. But a forwarded write could undo a later one, and a front said that its slot had no keys.
- [3960 The last checks](../3960-the-last-checks.md). An hour of torture failed on a bound that the test had worked out wrongly, and 15 of about 14,000 fresh seeds failed, none with a loss or a wrong answer to a client. The manual is shorter, but not as short as its goals. *Replaced in part by [3970](../3970-fixes-without-their-features.md).*
- [4203 Seeds that share a lane](../4203-seeds-that-share-a-lane.md). No seed had caught [4200](../4200-a-fork-deleted-other-slots-keys.md) or [4202](../4202-one-gate-to-a-key.md). Their long scripts deleted each key that they added, so no index grew. A lane had a few keys, of which hardly one expired during a script. And no seed had eviction or a live move.
- [4600 A dropped reply does not compile](../4600-a-dropped-reply-does-not-compile.md). A test can no longer drop a reply by accident. It looks at the reply, requires that it is no error, or names the errors that it allows.
- [4700 What the fixes of 0.4.0 leave open](../4700-what-the-fixes-of-0-4-0-leave-open.md). The recorded check after entries 3970 to 4610, and the leads that have no test yet. [The known issues](../../docs/known-issues.md) have the bugs that were shown. *Open.*
- [4954 What the rare seeds show](../4954-what-the-rare-seeds-show.md). Some failures of [4700](../4700-what-the-fixes-of-0-4-0-leave-open.md), and k142, were traced. None is mended, and none lost a write. *Open.*
- [5162 What entries 4800 to 5161 leave open](../5162-what-the-second-fixes-leave-open.md). The leads that have no test yet. [The known issues](../../docs/known-issues.md) have the bugs that were shown, and [4700](../4700-what-the-fixes-of-0-4-0-leave-open.md) the earlier leads. *Open.*
