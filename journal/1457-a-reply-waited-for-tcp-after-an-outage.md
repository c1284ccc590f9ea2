# 1457 A reply waited for TCP after an outage

Subject: clients. Kind: bug. State: open.

The blocked clients that heard nothing after a cut were waiting for TCP's next resend, and a bound on that wait had to be undone, since it lost replies.

**Found by** the recorded check, as P81 in [1040](1040-a-separate-check-of-the-second-release.md), which guessed the cause and did not trace it.

**How it showed.** Three blocked clients were cut off from their node for 15 s, and had no element 10 s after the network was back.

**Cause.** The node had popped the elements and written the replies in time. TCP doubles its wait after each lost copy, so from 0.2 s it sends one after 13 s, and the next after 26 s. A blocked client sends nothing that would prompt an earlier one.
A socket that drops its input for 15 s showed the same silence, with no other fault.

|option|verdict|
|---|---|
|Close a connection whose reply stays lost.|The element would be lost, and so would the reset.|
|Linear timeouts for thin streams.|Linux keeps those up for only six tries.|
|`TCP_RTO_MAX_MS` of 2 s on each client's socket.|Built, and undone.|

With that option the element came in time. But a tester of the fix (a model) showed, as second-core-1, that the kernel then gives a *closed* socket up after about 5 s, where it used to take about 100 s. The user timeout that we had counted on does not cover such a socket.
A client that popped 500 jobs, sent `QUIT` and read 8 s later got 128 of them. A half-close or a planned stop did the same.

To set the option back before each close would mend those three, but not a node that is killed. Even if only blocked clients had the option, a kill during an outage would lose an element that now arrives late. A late reply is better than a lost one.

**Tests.** `known_bug_a_blocked_client_gets_its_element_long_after_an_outage`, and `a_client_that_reads_long_after_its_quit_gets_every_reply` against the same mistake.
