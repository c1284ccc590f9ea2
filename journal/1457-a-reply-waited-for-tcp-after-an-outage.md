# 1457 A reply waited for TCP after an outage

Subject: clients. State: current.

The blocked clients that heard nothing after a cut were waiting for TCP's next resend, which a node now bounds to 2 s.

**Found by** the recorded check, as P81 in [1040](1040-a-separate-check-of-the-second-release.md), which guessed the cause and did not trace it.

**How it showed.** Three blocked clients were cut off from their node for 15 s, and had no element 10 s after the network was back.

**Cause.** The node had popped the elements and written the replies in time. TCP doubles its wait after each lost copy, so from 0.2 s it sends one after 13 s, and the next after 26 s. A blocked client sends nothing that would prompt an earlier one.
A socket that drops its input for 15 s showed the same silence, with no other fault.

|option|verdict|
|---|---|
|Close a connection whose reply stays lost.|The element would be lost, and so would the reset.|
|Linear timeouts for thin streams.|Linux keeps those up for only six tries.|
|**`TCP_RTO_MAX_MS` on each client's socket.**|Built. It needs Linux 6.15.|

The option also shortens the time after which TCP gives a connection up. So it is set together with the keepalives, whose user timeout of an hour takes that rule's place.

**Test.** `a_blocked_client_gets_its_element_soon_after_a_long_outage`.

**Cost.** One packet in 2 s for each client that is out of reach and is owed a reply. An older kernel still waits as before, as it does for Redis.
