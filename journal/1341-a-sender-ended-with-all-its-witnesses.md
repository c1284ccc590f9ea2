# 1341 A sender ended with all its witnesses

Subject: clients. Kind: bug. State: current.

A node assumes a gap if members on three hosts end before all others have answered it.

**Found** by a developer (a model), as the limit that [1329](1329-an-answered-message-ended-with-its-node.md) wrote into promise 9.

**Cause.** Witnesses keep their knowledge in memory. The promise spoke of three, but the code answered once a single one knew, if it reached no others, and even if that one shared the sender's host. So one or two failures could hide a gap.

**Options.** To close all subscribers at every end is exact, but nearly none has missed anything. To keep backlogs in the map would make a publisher wait for a controller. To count the ends within some time is a guess, since a witness may be unable to reach the subscriber's node for any time.

**Fix.** A publisher is answered only once witnesses on two other hosts know, or on one at m = 1. So a gap goes untold only if members on three hosts end. `broker/ended_hosts.rs` counts such hosts, and starts again from zero whenever all living members have answered a barrier that it sent after the last end. A sender's answer follows its messages, and a witness's follows its word of a gap.

A count for each ended node was the first design. It misses two witnesses that end one after the other, before their sender.

**Test.** `a_subscriber_is_closed_if_a_sender_ends_together_with_all_its_witnesses`.

**Cost.** When a member ends, each node with subscribers sends one barrier to every other. When three hosts end at once, as a rack does, every subscriber is closed. A publisher's node that reaches neither the subscriber's node nor two other hosts answers `UNCERTAIN`.
