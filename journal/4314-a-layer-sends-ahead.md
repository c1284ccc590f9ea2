# 4314 A layer sends its pages ahead

Subject: protocol. Kind: bug. State: open.

On a long path a layer keeps up to eight replies on their way, which shortens a return and does not bound it.

**Found by** full-5. A paused host came back over round trips of 50 ms, and writes that had been served waited 5 to 6 s.

**Cause.** A lane stands still while its holder catches up, and took 512 KiB for each round trip.

|option|verdict|
|---|---|
|Leave a lane to the rebuild if its return would take too long.|It would weaken the promise that a node keeps its lanes, and a recorded place has no rebuild.|
|Copy the changes while the heir serves, and stop only for the rest.|It is the only way to bound the stop. But a parity's differences cannot be added twice, and the lowest layer must stay whole meanwhile, so the holder needs a second copy. Not built.|
|Break a slow return off, and take the sealed layers in while a new heir serves.|A holder already goes on where it stopped. But the break costs a vote and a takeover, so the stop stays over half a second on a long path, and the new heir begins its rebuild again. A busy host would set it off too. Not built.|
|Fetch the changed pages into a cache while the heir serves, in passes, until one pass is short. The return then sends only the pages whose hash has changed.|This looks best: no layer or map changes, and a wrong cache costs only time. It needs two new messages, room for the cache, and a report to the controllers. Not built.|
|**Send replies ahead.**|Built. No message changes, so a holder of 0.4.0 gains too.|

The number ahead is what a gigabit a second would carry in a round trip, so nothing changes below 4 ms. It is bounded by half of the links' backlog, and by eight, since the link's other messages wait behind those replies.

The find's case, which fails if a request waits over 2.5 s and is refused, passed in the one run that was made. The stop still grows with the changes and with a thinner link.

**Tests.** `each_reply_is_sent_once_and_only_a_long_path_gets_any_ahead`, and `known_bug_a_parity_that_has_missed_much_holds_up_writes_while_it_catches_up` for what is left.
