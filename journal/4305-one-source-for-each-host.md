# 4305 A damaged recorder costs one place

Subject: failures. Kind: bug. State: current.

A return takes at most one place's pages from each host.

**Found by** core9-1. The recorders' pages on one host were damaged in an outage, and one more host was destroyed. Saved keys were then beyond repair.

**Cause.** A recorder holds differences, which no checksum can verify. Both absent places could take their changes from the same host, so one fault damaged two places.

|option|verdict|
|---|---|
|Compare the two copies in the return.|It doubles the traffic, and a parity cannot tell which copy is right.|
|Give recorders checksums of their own.|It is a new format of a lane's files, and a hash of each page for each delta.|
|**Choose the sources.** Of two places on one pair of hosts, each has its first recorder on another host. A host that has been given a place is taken last.|Built. It costs nothing. The damage passes into one place, where it is found and mended like any other.|

If one recorder's host is merely away during the return, both places still come from the other. That absence then counts as a failure.

**Test.** `no_host_gives_a_returning_zone_the_pages_of_two_places`.
