# 1373 A blocked reader stays at its node

Subject: clients. Kind: bug. State: current.

A client that waits in `XREAD $` is not redirected when its lane leaves: its node relays the read to the owner.

**Found** by the project itself, which listed it as a limit in [1091](1091-a-dollar-after-a-move.md). A review of the promises (by a model) called it a bug, since lanes move with no operator.

**How it showed.** A reader's node was cut off or paused for a moment, and replaced. An entry was added at the heir. The reader got `MOVED`, its library sent `XREAD $` again, and the entry was never returned.

**The cause.** Only the first node knows what `$` stood for, and a redirection cannot carry that.

**The fix.** The node keeps the reader, and sends the owner an `XREAD` with real ids. The owner runs it on a connection with no socket, so leases, absent pages and unsaved writes hold it up as they do any read. Each relayed read waits for a second at most. So the owner need never hear that a reader has gone, and a lost message or a further move costs only a repeat.
If no node has looked at the stream for 3 s, the reader gets `UNCERTAIN` with its ids. No library retries that, as they do `CLUSTERDOWN`.

|option|why it lost, by reasoning|
|---|---|
|Hand the ids to the new owner, for the same client's next equal request.|Two readers on one host look alike. One could take both places, and get an entry twice while the other skipped it.|
|Save the ids in the lane.|The same, and each read would become a write.|
|Answer with an error at every move.|A drain would give applications errors that Valkey does not.|
|Poll the owner without blocking.|It needs the same messages, and is either slower or busier.|

**What is left.** A node that dies or stops cannot keep its readers. Nor is a reader kept whose ids may have come from [an unsaved write](1209-a-readers-place-must-be-saved.md), or whose lane goes to a node of 0.2.0.

**Cost.** One more kind of message in version 3. Each such reader costs two messages a second until its first entry, and shows in the owner's `CLIENT LIST` as the user `(node)`.

**Tests.** `a_blocked_xread_of_new_entries_skips_none_when_its_node_is_replaced` and the others of `stream_readers.rs`. The former test of the known bug sent a new `XREAD $`, which no right system could pass.

## What a tester found

A tester (a model) found that one lost read ended the wait, as second-clients-4. Its timeout and the repeat's round added up to the whole 3 s. A repeat now asks for an answer at once. A reload of the users also killed the owner's sessions, which it now spares. And `+` needs relaying as `$` does (second-clients-6).
The tests are `a_relayed_xread_outlasts_the_owner_that_had_it` and `a_blocked_xread_of_the_last_entry_is_relayed_too`.
