# 3055 Trying to break the stages of a probation

Subject: failures. State: current.

A separate check of [3100](3100-a-cure-no-dearer-than-the-illness.md) on real processes found no wrong answer and no loss. It found that a large host with long stops can have its data lanes taken and given back again and again.

## The set-up

Nine hosts of two nodes at 3+2, each in a network namespace, held 40,000 keys. `repair-rate` was 1 MiB, which gave a host a price of about 7 s. A client made 1,000 requests a second, with transactions and tickets, and checked every answer. All keys were read back afterwards. The machine was very busy, so times are rough. Each case ran once, and two ran again on a debug build with [resting nodes](3052-a-sentry-for-each-host.md).

|case|outcome|
|---|---|
|While a stopping host is waited for, the two hosts with most of its heirs lose power.|Nothing is lost.|
|That host and one heir's host lose power.|Nothing is lost.|
|One host stops and one loses 20% of its packets, and two others lose power.|Nothing is lost.|
|The controller and the sick host are restarted in turn, four times.|Nothing is lost. See the third find.|
|Four spells of 4 s, 7 s apart.|See the second find.|
|Stops of 0.6 s on average, for 40% of the time.|See the first find.|
|30% of packets lost, for 40 s.|See the first find.|

Every cluster was protected again within 5 s of the fault's end. A drain of the sick host was meant to be tried too, but the script gave the command a wrong argument.

## The finds, as sent to the author

1. **Lanes go back and forth.** A long stop has the host called silent, and all its data lanes are taken over. It then gets them back, since it is large. With stops of 0.6 s, that happened four times in 7 s. Clients got 134 `EXECABORT` and 312 `MOVED`, against 22 and 67 at 85a6a371, which took the lanes for good. With lost packets it happened two to six times. Nothing counts those takeovers towards the price.
2. **The price is paid in time on probation, not in time ill.** Two short spells with a healthy gap reach the copies, and a takeover.
3. **A restart on its state directory ends a host's probation**, and it gets all its lanes back at once. It was named again 3 to 6 s later, with its wait begun anew. But a host that came back empty was put on probation 23 ms after it joined, with its predecessor's verdict.
4. **Once, the pod was called congested 0.6 s after the verdict**, with only that one host sick. Two real deaths then took 3.6 s to find. It did not happen again, and the busy machine may explain it.
