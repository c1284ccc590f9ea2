# The idea, and the stripe's protocol: bugs

<!-- generated -->

- [209 A layer's reply was longer than any frame](../209-a-reply-longer-than-any-frame.md). Long messages are sent in parts.
- [210 A repaired checksum cost the lane](../210-a-repaired-checksum-cost-the-lane.md). The digest of the checksums is counted again.
- [222 A flip during a transaction was sealed in](../222-a-flip-in-a-transaction-was-sealed-in.md). The commit verifies its pages once more.
- [224 A request that had partly arrived ran under an earlier lease](../224-a-partial-request-ran-under-an-earlier-lease.md). A request arrives with its last byte.
- [250 One expired field made a living node's hash unreadable](../250-an-expired-field-blocked-its-hash.md). A stalled lane has the time witnessed, with no controller.
- [275 A read returned a flipped bit](../275-a-read-returned-a-flipped-bit.md). Reads check their pages by default.
- [505 A page that changed during a read](../505-a-page-that-changed-during-a-read.md). A read verifies its pages again before it is answered.
- [506 A restart ended a hurried scrub](../506-a-restart-ended-a-hurried-scrub.md). The state directory says that one is due.
- [530 A restart just after a parity was mended](../530-a-restart-just-after-a-parity-was-mended.md). The directory is marked before the checksums are mended.
- [531 A flip in a read can stop its node](../531-a-flip-in-a-read-can-stop-its-node.md). Open. No answer is wrong. *Replaced by [850](../850-a-transaction-on-copies.md).*
- [540 A page that changed was parsed](../540-a-page-that-changed-was-parsed.md). Open: the node stops, and nothing wrong is shown or kept. *Replaced by [2023](../2023-a-damaged-page-fails-no-request.md) and [2023](../2023-a-damaged-page-fails-no-request.md).*
- [562 No descriptor to mark a scrub with](../562-no-descriptor-to-mark-a-scrub.md). The mark is a rename.
- [623 A probe hid a damaged page](../623-a-probe-hid-a-damaged-page.md). It tells every lane what is yet to be filled.
- [1407 Unheard heirs outlive a restart](../1407-unheard-heirs-outlive-a-restart.md). A node keeps the heirs that it has never heard from in its state directory, so it can still testify after a restart.
- [1460 Three outages that stay](../1460-three-outages-that-stay.md). A takeover in a full tmpfs, slots that switch in a disaster, and a burst that is taken for silence were each looked at again, and none is fixed. *Open.*
- [1608 An old lease and a new clock](../1608-an-old-lease-and-a-new-clock.md). A write that stores nothing because its expiry has passed now needs a lease from after that expiry.
- [1965 Reads of slots that are switching](../1965-reads-of-slots-that-are-switching.md). A closed source that asks its targets whether they have switched could serve most reads in a disaster, but it brought expired keys back, and was not kept. *Open.*
- [2023 A damaged page fails no request](../2023-a-damaged-page-fails-no-request.md). A large request whose page changes under it is rolled back and runs again, where it got an error or hung its node.
- [4308 Four waits that needed no controller](../4308-waits-that-needed-no-controller.md). A restarted owner, a returning parity, a closed stand-in and a restarted copy no longer wait for a version of the map that only a controller makes.
- [4314 A layer sends its pages ahead](../4314-a-layer-sends-ahead.md). On a long path a layer keeps up to eight replies on their way, which shortens a return and does not bound it. *Open.*
