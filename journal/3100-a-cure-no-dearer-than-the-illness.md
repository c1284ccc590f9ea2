# 3100 A cure no dearer than the illness

Subject: failures. State: current.

A slow host loses only its parities at first, to heirs that fetch nothing. Every remedy that copies bytes waits until the illness has lasted as long as that remedy would.

## The problem

[On twelve real servers](2852-twelve-servers-again.md), a host that lost a third of its time to the hypervisor was put on probation three times, and let off 6 to 16 s later. Each time all its 97 data lanes, 3.3 GB, were taken over at once.
The pod was congested 0.7 s after the verdict, and served 74 to 79% of its requests in time for 40 s. The release before, which did nothing, had served them all.

The background rebuild was not the cause, since it yields to clients. The reads of cold keys were: each costs k more, and nothing paces them. And the takeover bought little. It is the parities that make other hosts wait, while a data lane delays only its own keys.

A healthy host was also named 0.3 s after another's death. It had been in doubt before, so the rebuild that began later was no excuse, and the dead host's cold reads completed the evidence.

## The rule

Nobody knows how long a host will stay late. That is the problem of renting or buying skis, whose answer is to buy once the rent has cost as much as the pair. The *price* of a host is the time to copy its lanes at 64 MiB a second, or at `repair-rate` if that is less, and 20 s at most.

|stage|begins|costs|
|---|---|---|
|waiting: its parities get heirs, which hold only the changes|at once|nothing but the catch-up when it returns|
|moving: those heirs are filled, and its data lanes leave by planned moves|after the price|background traffic, which yields to clients|
|final: an erratic host's data lanes are also taken over, a twelfth at a time|after twice the price|a twelfth of the host's keys are cold|

It takes a second to name a host, so one of up to 64 MiB is at the last stage at once, as before. A host goes on to a dearer stage only while it would still be named, or once it has waited 20 s.

The rule holds both ways. A large host gets back the data lanes that a roll call or a short silence has taken, but for a twelfth once it is no longer waited for. On real servers a robbed host was taken for silent four times in three minutes, and each of those would otherwise have left all its keys cold. It also keeps, or gets back, its parity in a stripe that must be rebuilt for another host, since that stripe would otherwise have no slack and be repaired whatever that costs clients.
While an absent host's lanes are being rebuilt, only a host whose own timers show stops is named.

**Protection is not lowered meanwhile.** The host's pages and its heir's changes add up to the parity, so any m failures lose nothing. But each such stripe has one more host that can fail, the pod has no roll calls, and `status` says `repairing`. That, and the changes that the host must take in, are why no stage outlasts 20 s.

## The options

|option|verdict|
|---|---|
|Never take over: only move.|A move reads through the fault, and has no floor. From a host that loses 30% of its packets it may never end.|
|Take over as before, but a twelfth at a time.|Not built alone. It bounds the cold keys, but a spell of seconds would still begin to copy six times the bytes that a move does.|
|Tell a robbed host from a lossy one better.|The robbed host's time went in its tunnel, which its nodes' timers did not show. No such guess is safe if a wrong one overloads the pod. The kind of fault now only decides whether the last stage has takeovers.|
|Let the heirs time their own wait, as they do for 0.25 s after a roll call.|No change of the map, but an heir knows neither the host's size nor whether it is still late.|
|**Stages by price, in the map.**|Built. At cluster version 3 the map has no stage, so fills and moves begin at once, and only the takeovers are paced.|

## The results

In the simulator, twelve hosts at 4+2 had links that reads alone filled by over half. One host was stopped for 40% of four seconds.

|the host is taken for|reads over 0.5 s or refused, of 22,400|cold lanes|bytes copied|
|---|---|---|---|
|small, which is what every host was before|1,469|2, all that it has|612,352|
|large|0|0|0|

## Wrong guesses

- **That the evidence which keeps a host on probation could also advance it.** A host that keeps its keys keeps its queues too, and 22 peers that ping it see every one. One that was working off the backlog of its spell had its lanes moved, which kept it late.
- **That a miniature link can be as thin as one likes.** At 80 KB a second, a node's statistics alone made its answers late.

## Three seeds and a script that failed before

- **88010891** stayed on probation for 64 s. Its host's nodes had died during an earlier probation, which counted as a release, so that the next verdict was a relapse on parole. Only a living node is released now.
- **88002656** had a host that is sick only while it holds lanes. Its one trial fell into the watched seconds, and took 0.9 s. A host on parole is now named on half of the evidence, and that seed passes. The kind remains: where every write needs that host, even half a second is over the check's twentieth, as seed 2250 showed on another build. To give such a host its data lanes first, and its parities only later, would spare the others. That was not built.
- **88012067** had a lossy host with one lane, and so few questions to miss. A parity was moved to it, which took 3 s through the loss, and excused it for that long. That is the known issue of a host that turns lossy during a transfer, and is not mended.
- The script of a starved host wants it named by the eleventh of its stops. In 40 schedules that took 8 to 11, and 11 once. Seven late ticks are the least that tell it from a spell of half a second, so the margin stays thin.

## What an outsider found

Ten runs on real processes, with deaths and restarts in each stage, gave no wrong answer and lost nothing.

- A large host that stops for over half a second again and again, or loses 30% of its packets, has its data lanes taken and given back each time: four times in 7 s, where they were taken once before. Clients saw two to six times as many redirections and aborted transactions. That stays, since one rebuild of 13 GB took 177 s on real servers, and a round takes seconds. To count each round as rent would be better.
- The stages go by the age of the probation, so two spells that are 7 s apart count as one long one.
- A probation ends when the host's nodes are restarted, as it did before.

## A host that loses 5% of its packets

It is still not named, and nor is one that loses 10% in the simulator. Its peers resend within the deadline. To count resent packets as misses needs a threshold of its own, and every host of a full pod resends 1 to 2%.
A shorter timer on clients' sockets [was rejected before](790-short-timeouts-between-peers.md). It would mend only the replies, and the guard against late writes takes a resent reply for a broken path.

## On real processes

With small hosts on quiet cores, stops of 50 and 200 ms left no bad second after the fifth, in three runs each.
`measure drill-here` was meant to compare the old remedy with the new, on twelve hosts with links of 42 Mbit/s. It showed nothing. The load alone took 39 Mbit/s, so every host was late. Eight runs of nine had no rebuild at all, and the ninth had a verdict on a sound host, whose log was not kept.
