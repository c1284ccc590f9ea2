# 923 A write behind a lost reply

Subject: clients. State: current.

No write that follows a silence runs while TCP is sending an earlier reply of its connection again, which closes the gap of 842 and an older one in the probe itself.

**Problem.** [842](842-a-harmless-write-needs-no-probe.md) left one case: a pipeline is delayed in three pieces, the replies to the first two are lost, and the last piece undoes a write from before the first.
The obvious remedy was to probe every write again. A filter on the client's socket, which drops packets with data and keeps bare acknowledgements, showed that this would not have helped.

|earlier pieces with lost replies|`SET`, which is spared its probe|`SET ... XX`, which is probed|both, now|
|---|---|---|---|
|0|dropped|dropped|dropped|
|1|applied|**applied**|dropped|
|2|applied|**applied**|dropped|

The first two columns are from a build that still counted the silence from the last input. After a timeout TCP may have one packet in flight, and that is the lost reply. So the urgent byte stays in the node's socket, no reset comes within 20 ms, and the client passes for one that has only shut down its sending side.

**The rule.** A socket that is closed answers any data with a reset. So if the last reply has been acknowledged, the client was still there when it came, and any write that it has made since giving up is later than that reply. That is the bound which 842 needs.
If the reply has not been acknowledged, nothing is known, and no probe can find out. The write then waits, and gets `TRYAGAIN` after 1.5 s unless the reset comes first.

The driver already read `TCP_INFO` for each probe, and now also passes on whether a retransmission is outstanding. A harmless write asks only for that, and waits for no timer.

|option|verdict|
|---|---|
|Count one more silence back.|Four pieces would then do it.|
|Count from the connection's start.|Sound, but on a pool's old connections every key would seem written.|
|Look at all unacknowledged bytes.|The reply to a read just ahead in the same pipeline would hold a healthy client's write.|
|**Look at retransmissions.**|Built. A reply that is too young to have timed out is covered by 842's rule about a lone burst.|

**Cost.** One system call and one more pass of the loop for a harmless write after a silence. On a shared machine, with a dev build, the median of 1,200 was 269 µs, against 250 with no silence and 1,433 with a probe. That is one run.
A living client that writes after a silence, while the network is still losing an earlier reply to it, gets `TRYAGAIN`.

**Test.** `a_write_that_arrives_behind_lost_replies_undoes_nothing`, which fails on that earlier build. My first filter went by a packet's length, and so also dropped acknowledgements with options. The later pieces then never left the client, and the bug seemed not to exist.
