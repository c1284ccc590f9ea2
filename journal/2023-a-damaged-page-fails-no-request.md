# 2023 A damaged page fails no request

Subject: protocol. Kind: bug. State: current. Replaces: 540.

A large request whose page changes under it is rolled back and runs again, where it got an error or hung its node.

**Who found it.** The check of the promises, in [540](540-a-page-that-changed-was-parsed.md). [850](850-a-transaction-on-copies.md) mended it for small requests.

**How it showed.** The known bug's test still ended its node, but only because the simulator contains no panic. With panics contained, as on a real node, the request got "the request met a bug".
And one bit of the index made a bucket link to itself, so that a search never ended.

**Cause.** Beyond 256 KiB, a transaction parses its pages in place, and trusts them between its two checks.

## The fix

- After a panic, the transaction's pages are verified. If one has changed, it is repaired and the request runs again. 540 had tried that, and dropped it because a release build could not unwind then.
- A transaction is given up after 2^23 reads in place, and is then treated as one that has panicked. Every walk along links must read them, so this one count bounds them all. [531](531-a-flip-in-a-read-can-stop-its-node.md) had feared a guard at every use.

In the simulator, each of a lane's first 5,000 bits was then flipped under a script that worked in place. None stopped or hung the node, and none gave a wrong value.

**What is left.** A flip in the lane's superblock gives that request `TRYAGAIN`. A contained panic is still logged, and `status` counts it as a bug.
A loop that reads nothing would not be caught. None has been seen.

**Cost.** One count for each read in place.

**Tests.** `a_hash_that_changes_after_a_large_request_has_verified_it_fails_no_request` and `a_large_request_does_not_follow_a_changed_link_for_ever`.
