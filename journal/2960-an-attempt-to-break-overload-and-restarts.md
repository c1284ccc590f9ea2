# 2960 An attempt to break overload and restarts

Subject: failures. State: open.

Overloads, restarts with no controller and sick hosts were tried from outside on real processes: no answer was wrong, but an idle node that is cut off calls itself overloaded, and a sick relay can put a sound host aside.

## The method

The build was 047237a7. Six to nine hosts ran at 3+2 or 4+2, each in a network namespace, on two cores of a very busy machine. So no time here is a benchmark.

Each connection sent pipelines without waiting, and each write appended its own number to that connection's list. The writes were plain, scripts, transactions, watched transactions, and tickets with repeats. Reads of the list's length came between them.
Afterwards the lists were compared with the replies. A confirmed write had to be at the position that its reply gave, a refused one absent, and an uncertain one there at most once. A transaction or a script had to be whole, and a connection's requests in order.
A read of the shared hot counter had to be at least the highest value that any client had seen before it was sent.
To test the checker, an element was popped and the counter lowered behind its back. It reported 80 and 77 wrong answers in two runs.

## What was found

**A node that is cut off answers `OVERLOADED`, though it is nearly idle.** Six nodes had about 400 requests a second each. The controller was killed, and one or two nodes were cut off from their peers for 7 s, but not from their clients.
After some seconds each logged "short of CPU", and about 600 requests in all got `OVERLOADED`. That ended when the cut was healed. All six nodes together used about half a core just afterwards.
It happened in three runs of three, and in neither of two runs of 263d1270. Cuts of up to 3 s did not cause it. It also showed in six of eighteen rounds of random faults.
The refused writes had not run. But the error tells applications to back off, packages and gateways pass it on without a retry, and the log sends an operator after the wrong cause. Requests that wait for a lease are probably taken for a queue. That was not confirmed.

**A sick relay can put a sound host aside.** Two hosts of nine had four cut links each, which detours mended. Alone, that put nobody on probation, in two runs.
With a third host stopped for 40% of its time, one of the two followed that host into probation within a second, "because its host loses packets". That happened in three runs of three. In the run whose log was read, two of its detours had gone through the sick host, and searches went on choosing that host as a relay during its probation.
This uses up the pod's second probation. With one or two cut links and a sick relay, only the relay was named, in six runs.

**Two sick hosts at once were named after 14 s** in one run, and within 2 s in another. One was stopped, the other lost 20% of its packets, and two other links were cut. The cause is not known.

Two known issues showed too. Three sick hosts of nine were not named in 16 s. And a surge of 7 s through a gateway took about 100 s to drain, with no `OVERLOADED`.

## What held

|tried|result|
|---|---|
|Surges of 100,000 to 150,000 requests a second with costly scripts, over 200 or 1,000 connections. Clients closed, half-closed and reset, and split requests between sends. Each was run plain, with I/O threads and with TLS, with a hot key, and with the node killed.|Over 4 million refusals. No refused write ran, no watch was refused or missed, and no ticket ran twice. Nothing was refused in the calm runs.|
|A hot key through one gateway, and through two gateways and directly at once, while its node was paused, cut off or killed.|No stale read.|
|`valkey-cli --pipe`: 4 or 20 at once, and 2 during another's overload.|No error, and exact counters.|
|With no controller: restarts of one to three hosts of eight, repeated restarts, and restarts during pauses and splits.|All keys were served again within about 5 s. A copied or emptied directory waited for a controller, as documented.|
|Eighteen rounds of 22 s of random restarts, pauses and splits, with a controller or etcd's quorum coming and going. Stores were set back. One host's directory was emptied, replaced by a copy, or overwritten in place with all or half of its old files.|No wrong answer and no panic. The cluster was protected within 3 s of the controllers' return.|
|Cut links, a flapping link, a lossy link, stops and loss, with a host's death or the controller's.|Every host had lanes again within 6 s of the healing.|

## Not tried

Overload of a link, stock libraries' own retries, large values, a restart during a reshape or a restore, an accepted loss whose directories return, an old copy of etcd, and mixed releases.
