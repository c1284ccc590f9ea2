# 3504 Links return to their hubs

Subject: clients. Kind: bug. State: current.

A far link closes its own socket after 20 s, at an idle moment, and its next message tries a hub again.

**Problem.** [A link that had left its hub stayed away](3470-an-attempt-to-break-hubs-and-a-gateways-refusals.md), so faults added up to the whole mesh.

To open the detour first and then switch would spare one message a wait. But to close an idle socket needs no new state, and the stream resends whatever crosses the close. Only the end that dialled closes, and a node that has relayed for its peer keeps the socket, since it may be that peer's hub. A link that is never idle at a tick keeps its socket, and has the traffic to deserve it.

**Test.** `links_that_have_left_a_stalled_hub_return_to_one_and_lose_no_message`, with 144 simulated nodes. It has not run on real processes.

**Not mended:** a burst still closes subscribers that read. To keep them, a node would have to slow all publishers down for as long as one subscriber likes, or hold more than its bound. It now has a `known_bug_` test.
