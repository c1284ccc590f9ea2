# 2803 A flush needs no ticket

Subject: clients. State: current.

A gateway repeats a flush whose link has failed, once that link can run nothing more.

**Problem.** `FLUSHALL` through a gateway got `UNCERTAIN` whenever a node failed with it in flight.

A ticket cannot serve, since a flush [removes the receipts](2203-tickets-after-a-lane-is-replaced.md). But none is needed. A flush has one reply, and is not atomic across lanes anyway: each lane is emptied at some moment between the request and its answer. The one harm is a first try that runs *after* the answer.

|where the first try is|what stops it|
|---|---|
|At a node that is still a master.|The next round sends `SUCCEED` and the old link's number before the flush, so the node closes that link first.|
|At a node that has lost its lanes.|It can save nothing in them. It lets no connection write to a lane that has come back, or that it has gained since a hangup.|
|At a process that has ended.|Nothing is left of it.|

So the round is simply repeated, for as long as any write in doubt.

**What remains.** A flush that some slots stay out of reach of has emptied the others, and no answer but `UNCERTAIN` is true. The same goes for [slots that keep moving](1942-a-gateway-cannot-count-keys-while-slots-keep-moving.md).

**Tests.** `a_flush_whose_node_stops_answering_is_finished_and_deletes_no_later_write` and `a_flush_whose_link_breaks_is_sent_again_once_its_node_has_closed_that_link`.
