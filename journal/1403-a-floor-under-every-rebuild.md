# 1403 A floor under every rebuild

Subject: rebuilding. State: replaced by 4801.

A node checks by experiment that its rests are needed, and a repair yields to clients only down to the rate that ends it in five minutes.

**Found by** a tester of the core under stress (a model), as stress-2.

**How it showed.** Under a light load on loopback, a node of 160 MB took up to 20 s to rebuild, where 0.1.0 took 1.5 s. Beside one survivor that ran scripts of a few milliseconds, it took 8 to 12 s.

**Cause.** [The pacer](960-a-span-is-its-own-probe.md) takes two slow spans for a full link. A source that is in the middle of a pipeline makes a span as slow, so the cuts never stopped, and the quick spans between them reset [the count of futile cuts](1060-a-rebuild-on-shared-cores.md).
Nothing bounded the result but the longest rest, which gives 0.4 MB/s whatever the node's size. An overloaded source could likewise fall to 256 KiB/s.

## The fix

- **Rests are audited.** After 0.3 s a transfer runs for 0.3 s with no rests. If that more than doubles its rate, the rests stay dropped. It tries again whenever rests have halved that rate, and pings have shown no queue for a second.
- **A repair has a floor**: the most bytes that the node has had to rebuild in it, over five minutes, or over one minute while a stripe has no slack. Under the floor the node takes no rests, and its least window grows by a tenth in each tick. A source that makes room for its clients keeps the same floor on what it sends.
- The floor gives way once the delay is 50 ms over a round trip, and the operator's `repair-rate` still outranks it.

|option|result, in the model of a link|
|---|---|
|Leave the time at the source out of a span's time|Not built. A source does not know how long a request lay in its socket, or how long it waited for a core.|
|A floor alone|By arithmetic, a floor that suits a thin link is under 1 MB/s for these nodes, and so changes nothing.|
|A trial, after which the pacer starts afresh|Four heirs on a shaped link queued for 39 ms, where 9 are allowed.|
|The first trial waits until pings show no queue|13 to 41 ms. The heirs then tried at different times. Each took the others' share, saw a gain, and set off their trials.|
|**The first trial at a fixed time**|Every older test of the model passes unchanged. Beside a bursty source, heirs use over half of the link, against 1.6%.|
|A floor that gives way only over the *raised* target, and grows by a quarter|A queue of 366 ms on a link that cannot carry the floor.|

On real processes, with a draft whose first trial waited for pings, twelve of the tester's rebuilds under load took 2.2 to 3.6 s, and the one beside scripts 1.8 s.

**A wrong guess.** The first model of a bursty source was busy for 100 ms at a time, and passed without the fix. It takes slow spans at random.

**Cost.** On a full link, clients meet the heirs' unpaced queue for 0.3 s of each rebuild. Where the floor binds, their requests can wait about 50 ms longer, and up to 150 ms in the model. On busy cores a rebuild takes more of the CPU, for less time. Clients' latency was not measured again on real links.

**Tests.** `a_source_that_is_busy_in_bursts_is_not_taken_for_a_full_link`, `a_repair_keeps_its_floor_while_clients_are_refused`, `a_floor_that_the_link_cannot_carry_builds_no_long_queue`.
