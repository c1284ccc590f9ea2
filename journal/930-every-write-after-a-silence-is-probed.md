# 930 Every write after a silence is probed

Subject: clients. State: current. Replaces: 842.

A write whose client has timed out and closed is dropped whatever its command, so the table that spared plain overwrites is gone.

**The problem.** [842](842-a-harmless-write-needs-no-probe.md) applied a late `SET`, `DEL` or `EXPIRE` if nobody had written its keys in the silence. That is linearizable, but it is not harmless.
After its timeout the application may have read the key, found no write, and acted on that in other keys. A late `SET ... EX` also brings back a session that has expired meanwhile.
And the rule was only as good as the table: every new way to change a key had to mark it.

**The design** is that of [732](732-the-write-of-a-client-that-has-hung-up.md) again, with three differences.

- The node tells a write from the command's name, so nothing runs twice.
- [923](923-a-write-behind-a-lost-reply.md)'s rule about lost replies stays.
- Input that comes within 0.2 s of the end of a long silence is as doubtful as the first. Before, a late pipeline whose first packet held only reads cleared the doubt for the writes in its second.

|option|verdict|
|---|---|
|Spare a plain overwrite unless its hangup has already shown.|On a used connection the hangup comes only after our acknowledgement, so most late writes would still run.|
|Spare it unless its keys were written or read.|That marks the table on every read, and misses the other keys.|
|Poll until a probe's time is up, in place of the timer's whole millisecond.|Not built. It helps only a node that is idle, and costs 0.25 ms of CPU for each probe.|

**Cost.** By 842's figures, a plain overwrite after a silence of a second takes 1.1 ms longer on an idle node, and 30 to 60 µs more CPU. Every other write is spared a hash and a cache line of a 128 KiB table. Neither was measured again.
The design that lost is in 57ca7eb0.

## A client that idles, writes and closes unread

It loses its write, now also a plain one. I looked again for a way to tell it from a client that has timed out.

|sign|why it proves nothing|
|---|---|
|The hangup has a packet of its own, and came before our acknowledgement.|That rules out a lost packet. But a queue, a proxy or an unanswered ARP request releases a late write and its hangup in just that way.|
|The gap between the write and the hangup.|The same.|
|TCP's timestamps.|A socket does not show them, and a packet that is sent again carries new ones.|
|Keepalives that were answered during the silence.|A proxy answers them, and so does a path that loses only large packets.|

Both clients can give the node the same bytes at the same times, so one of them must lose. The one that never read its reply was told of no success, whereas a late write can undo an acknowledged one.

**Tests.** `a_write_whose_client_has_timed_out_and_closed_is_dropped_though_no_other_followed_it` replaces the test which demanded that three of its requests be applied. `input_that_is_just_behind_a_late_read_is_as_doubtful` has the third difference.
