# 1764 A small node cannot restore 16 MiB

Subject: memory. Kind: bug. State: current.

To keep 0.2.0's word that every node restores 16 MiB would break the bound on memory, so the narrower limit is a known issue.

**Who found it.** A reader who listed every promise (a model), as the contradiction Z8. [1551](1551-a-large-value-counted-twice.md) fixed a part, and narrowed two sentences for the rest.

**How it shows.** A node of 128 MiB dumps a set of 250,000 short members, and refuses that payload. It closes the client that sends a list of 15 MB, with no error.

**The cause.** A payload is held whole as a request, and its members again while they are sorted. A node keeps an eighth of its memory for all its buffers.

|option|verdict|
|---|---|
|Give a request on any node the limits of a node of 330 MiB.|Tried. Nine nodes of 96 MiB were filled, and two were killed. The others had peaked at 80 to 82 MiB. After sets of 15 MB were sent to them, each had peaked at 110 or 111 MiB. In a container that is a kill, which any client could cause.|
|Set that room aside.|It is about 30 MiB of the 68 that such a node has for lanes, and a full cluster could not be upgraded.|
|Refuse the `DUMP`.|The sentence would hold, and the set could no longer be copied to a larger server.|
|Sort a payload in several passes, and skip an oversized request as it arrives.|The first has [since](2020-a-payload-is-sorted-in-windows.md) restored every set whose payload fits, and the second has [since](1852-a-request-with-no-buffer-is-refused.md) turned the close into an error.|

**Tests.** `known_bug_a_small_node_does_not_restore_all_that_it_dumps`, `a_small_node_refuses_a_request_that_is_longer_than_its_buffers`.

**The other contradictions** of [1178](1178-five-places-where-the-documents-disagreed.md) and [1554](1554-nine-more-contradictions.md) were looked up again in the documents, but for Z9. Z3 and Z14 are promises that stand, each beside a known issue. The rest no longer disagree.
