# 1091 `XREAD $` after a move, and drafts in `DBSIZE`

Subject: clients. State: current.

A gateway turns `$` into an id before it waits, a node goes on answering `MOVED` as Redis does, and a lane's header counts its drafts.

## `$`

A library that gets `MOVED`, or loses its connection, sends `XREAD ... $` again. An entry that is added in between is not returned. Redis Cluster does the same.
The history is linearizable, since `$` is resolved at some moment of the call, and the client cannot know which. We still looked for a way to close the gap.

| option | why not |
|---|---|
| For a while after a lane arrives, `$` means "since it arrived". | A new reader would get entries from before its call, and a loop on `$` would get them again and again. That is a wrong answer. |
| Redirect the waiter with `ASK`, and give that meaning only after `ASKING`. | `ASK` already [proves that a request is recent](730-a-refusal-closes-no-connection.md), so a new reader can send `ASKING` too. A library does not refresh its map on `ASK`, and after a join may not know the node. It does nothing for a node that dies. |
| Answer `UNBLOCKED`, with the id to go on from. | A join or a drain would give applications errors. |
| Answer as if the wait had timed out. | The application's next `$` has the same gap. |

None was built. The guide says to give the last id.

A gateway is different. Its client is promised one server, and the gateway itself repeats the request. So it first asks for the stream's last entry, with `XREAD ... +`, which needs no other right. That costs one more round trip to a node.

## `DBSIZE`

It counted the hidden key of an unfinished [large result](1002-large-values-in-slices.md). So did the count that `cut-over` compares, and nothing expires during an import, so one abandoned draft of a long string would have failed every cut-over.
A count in the node's memory would be lost at a takeover, which is just when drafts are abandoned. The header had three bytes that were always zero, and they now count the drafts. A lane with a draft has format 3 already.
