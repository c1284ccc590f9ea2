# 4512 A zone died with its messages

Subject: clients. Kind: bug. State: current.

A member whose link has been silent for 3 s counts as ended, whatever the map says.

**Found by** the case of k47. A zone with the sender, its witnesses and the only controller was cut off and died. A subscriber lacked answered messages, and was open 40 s later.

**Cause.** [The count of ended hosts](3402-a-zone-took-a-sender-and-its-witnesses.md) went by the map alone, and the map could not change.

**Fix.** It counts this node's own silent links too. An idle link shows nothing, so a node that has subscribers and hears no controller sends each member of its pod a question every second. To ask all members would cost the square of a large cluster, and a zone has hosts in every pod.

**Cost.** In a pod so congested that links to three hosts stall for 3 s, subscribers are now closed before the map calls anybody silent.

**Test.** `a_subscriber_is_closed_if_a_zone_dies_with_its_message_and_the_controllers`.
