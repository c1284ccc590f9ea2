# 540 A page that changed was parsed

Subject: protocol. Kind: bug. State: replaced by 2023.

Open: the node stops, and nothing wrong is shown or kept.

**This is open.**

**How it showed.** The check of the promises, in `old-pages` at 6+2 with seed 1100073. A busy node was paused, had old pages copied under it, and aborted on waking, in an `HSET`: "a run is well formed".
It restarted, and every key was read back. In the simulator, a bit that flips in the middle of a script gives the same panic.

**Cause.** A request verifies a page at its first touch, and again [before it commits](222-a-flip-in-a-transaction-was-sealed-in.md) or [answers](505-a-page-that-changed-during-a-read.md).
In between it parses the page in place, and the keyspace takes bytes that make no sense for a broken invariant.

**What holds.** The panic comes before the commit and the reply, so the node's end is one failure, of a node whose memory was already spoilt. Each of the 640 bits before a small hash's field was flipped under a script that copies the field.
Eight stopped the node, and none gave a wrong value, then or after the restart. If the bytes are a compressed value's, the request can get `TRYAGAIN` instead.

**What was tried.**

- Catching the panic around the transaction, and running it again if its pages then fail their checksums. In the simulator, which unwinds, that takes four lines and cures the test.
  But a release build cannot unwind, and a node's hook aborts first, on purpose. The request also changes what all lanes share, such as the compressor and the observers, and none of that is written to be left halfway.
  A node that went on might give wrong answers, where it now only stops. So it was not kept.

Two more ways were only weighed:

- An error in place of this one `expect` would leave every other index, slice and assertion that trusts a page, among them the bounds of `LaneTxn::read`.
- Parsing a private, verified copy of each page would close the gap, and the one that 505 leaves. But reads lend slices that span pages, and writes are made in place, so it needs another design of transactions.

**Tests.** `known_bug_a_page_that_changes_after_a_request_has_verified_it_stops_no_node` shows it. `a_bit_that_flips_in_a_page_that_is_being_parsed_is_neither_shown_nor_kept` and
`a_bit_that_flips_in_a_compressed_value_during_a_request_gives_no_wrong_value` check what holds.
