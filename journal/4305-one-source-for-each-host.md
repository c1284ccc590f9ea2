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

At first a pair was only turned round if its first host was another place's source. But the second may be one too, once restarts have added recordings (zones9-2). The first recorder is now chosen for this, and a place keeps to the sources that it has. Where every free host is another place's source, writes still come first. Test: `no_host_becomes_the_source_of_two_places_through_restarts_in_an_outage`.

If one recorder's host is merely away during the return, both places still come from the other. That absence then counts as a failure.

**Test.** `no_host_gives_a_returning_zone_the_pages_of_two_places`.
