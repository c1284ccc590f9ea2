# 531 A flip in a read can stop its node

Subject: protocol. Kind: bug. State: open.

Open. No answer is wrong.

**How it showed.** In the simulator, one bit of each of a lane's first 500 bytes was flipped in turn, while a script was reading and after the page had been verified. No answer was wrong ([505](505-a-page-that-changed-during-a-read.md)).
But three of the flips made the node panic, and those in the superblock gave `TRYAGAIN`.

**Cause.** Between its two checks a transaction trusts its pages, and follows whatever links they have. [540](540-a-page-that-changed-was-parsed.md) found the same in a hash.

**Still open.** It takes a flip, or a copy into the state directory, within the one request that is using the page. It costs that node, which is one failure.

|tried or considered|why not|
|---|---|
|Take an access beyond the lane for damage, if a page then fails its checksum.|Tried, and it mended those three. But another bit led to a division by zero, and one to a search that never ended. Every use of a page's bytes would need such a guard.|
|Read from a private copy of each page.|Each read would copy all its pages, and a write changes them in place.|

**Test.** `known_bug_a_page_that_changes_after_a_request_has_verified_it_stops_no_node` shows a panic of this kind. None shows the endless search.
