# 1900 A late close shows in its header

Subject: clients. State: open.

Reading a close's IP header spared healthy clients, but let other late writes through, and was taken out.

The code and tests that follow are in 4e396373, and no longer in the tree.

**Found** by the project itself, as what [1640](1640-a-late-close-waits-for-its-acknowledgement.md) had left.

**How it showed.** With no fault, a client idled, wrote a key that another had written, and closed unread just as the server acknowledged it. The write was dropped. The known issue called that window a fraction of a millisecond. That is true only of loopback: it is longer than a round trip.

**The cause.** The test went by time alone, and a healthy client can close at any time.

## The fix

Linux numbers each connection's IPv4 packets in a row. So the first packet's number and the count of those that have arrived give the next one's number, unless some were lost. Over IPv6 it changes the flow label after a timeout.
`TCP_SAVE_SYN` shows the first packet. A later one's header shows only to a socket filter, which can do nothing but drop it. So for the test's two round trips, a filter drops the next packet if its header shows a loss, and the socket's count of drops is the evidence. TCP sends that packet again, and the old rules take over. A healthy client's packets pass untouched.

|option|why it lost, by reasoning|
|---|---|
|Delete the test.|Late writes would run after the guide's own timeout of 1 s.|
|Send an urgent byte in place of the acknowledgement.|It is exact, but some network stacks put that byte into a healthy client's replies.|
|Have the filter hide a close that shows no loss.|Healthy closes would be 0.2 s late, and a blocking pop could take a job meanwhile.|
|Keep a filter on every idle connection.|Each answer to a keepalive takes a number, so it would be compiled again every second.|

## Figures

The test machine's kernel has no netem, so veth with netem was not tried. These are from a script that delayed packets through a TUN device, as `tools/promises` does, with a jitter of 25% and no reordering. The round trip was 5 ms, on Linux 7.3, with dev builds on a crowded machine, in one run. Each cell sums a node, a gateway, and a gateway over IPv6.

|client|wrong before|wrong after|
|---|---|---|
|healthy, closes unread 0 to 14.5 ms after its write|136 of 300|0 of 300|
|its packets are lost, and it times out after 0.6 or 1 s|0 of 120|0 of 120|

At round trips of 1 and 20 ms, the old rule dropped 58 and 134 of 300. No real network was tried.

## What is left

- The header says that packets were lost, and not when. A connection that has ever lost two is judged by time, as before, and its window is now up to a millisecond and three quarters of a round trip longer. So is one whose packets are merged or numbered in another way. It is a known issue.
- A late write runs if it was held in its own host's queue, where nothing is lost. The old rule could catch that. This is by reasoning. Only Linux was tried.

**Cost.** The kernel keeps about 100 B more for each connection. A test makes five more system calls. If it drops a living client's packet, that client's write takes about 0.2 s longer.

**Test.** `a_client_may_close_just_as_its_write_is_acknowledged`.

## Large packets

A tester of connectors (a model) found that a late write of over 4 KiB in one packet ran at a gateway, as connectors-7. The gateway took two reads for it, and the second ended the test. It now reads the whole packet first: `a_late_write_in_a_jumbo_frame_undoes_nothing`.
Packets of 12 KB and more, which only loopback has, still pass, at a node too. A script showed that the kernel acknowledges such a packet within the `read`, and one of 9 KB not. The close then comes at once, as a healthy one does. Release 0.2.0's nodes dropped these.

## What a tester found

A tester of this fix (a model) found two regressions. The figures above are from before they were mended.

- **tried-clients-4.** The first build took a gap of over 4,096, or a connection with no saved first packet, for one that could show nothing. So late writes ran on connections that had lost that many, or had come by a SYN cookie. Now only a header that shows no loss clears a close: `a_close_passes_only_if_its_header_shows_that_nothing_was_lost`.
- **tried-clients-5.** After one old loss, the filter dropped each request that Nagle's algorithm had kept back, which took 0.21 s. It now drops data only behind a packet of 1,100 B or more, where that stall remains: `a_request_that_nagle_keeps_back_is_not_dropped_after_an_old_loss`. So a short late packet passes if more data follows it apart from the close.

## Why it was taken out

Both were mended. The tester's scripts then passed for many losses and for Nagle's algorithm, and only a unit test covered the SYN cookie. No tester had seen those mends, and the first of them had itself been wrong. A confirmed write that is undone is worse than an unread one that is dropped, so the known issue stays.
