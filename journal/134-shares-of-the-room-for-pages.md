# 134 Each link's share of the room for background pages

Subject: rebuilding. State: current.

Equal shares stay, since larger ones rebuilt no sooner.

**Problem.** Background pages may take half of what a node can have unacknowledged, and each link gets an equal share. On [24 machines](133-real-size-and-240-machines.md#the-rehearsals-on-24) a node had up to 90 peers, so a share was 19 KB:
one span a round trip. A trace showed decodes from residuals waiting for seconds, and all of a group's residuals cross the two links to its parity nodes.

| option | a dead host is protected after | worst write p99 of a second, from the third on | longest wait |
|---|---|---|---|
| **Equal shares** | 17.9, 20.3, 19.0 s | 1.0, 0.8, 0.5 s | 2.6, 1.9, 1.6 s |
| A link may have as much as all links leave free, as in a switch (`e49948f`, since removed) | 20.0, 18.0, 14.4 s | 1.4, 0.9, 0.6 s | 3.7, 2.1, 1.7 s |

These are alternate runs on the same 16 machines, with four nodes and 0.8 GiB each, at 16,000 requests a second a host.

**Choice.** Equal shares. The gain is within the noise, and the pages that now wait in a node would wait in front of deltas.

**The wrong guess** was that the queue in the trace was the bottleneck. The tunnels were, and the queue only moved. Residuals were common there because lanes had 1.7 MB, so that most spans were written during their decode.
