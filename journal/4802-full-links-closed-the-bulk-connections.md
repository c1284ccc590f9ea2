# 4802 Full links closed the bulk connections

Subject: rebuilding. Kind: bug. State: current.

Stripes with no slack were not repaired while clients filled the links.

**Found by** the run on 240 servers, as full-4. On one machine, 15 of 20 such stripes still had no slack after 87 s.

**Cause.** The find blamed the window. But the heirs had hardly a gather in flight.

1. A link counts as stalled after 0.25 s. That closed its bulk connection for 1.5 to 24 s, ended its gathers, and kept a new one from being dialled.
2. A dial had 1.5 s, and takes 4 to 8 s with round trips of 0.5 s and losses. A dial that the transport gave up was never reported to the bulk connections.
3. So pages went on the links, behind clients' decodes. So did every span that a write had spoilt, and every offer that had expired after 0.2 s, though its lane was not the urgent one.
4. Other repairs waited only 20 ms for an urgent one, and only on its own nodes.

**Fix.** A bulk connection outlasts a second of stalls, and every limit on it grows with the present round trip. A spoilt span is gathered twice more, and a lapsed offer is dropped.
The pod's other repairs keep off an urgent one's hosts, and [its nodes pace their clients](4801-a-share-of-every-path.md).

**Cost.** A gather waits a second for a source that has stopped, unless the map replaces that sooner. While a stripe has no slack on such links, clients get about a third as many answers.

**Tests.** `links_that_keep_stalling_for_a_moment_have_no_page_sent_twice`, `on_full_links_stripes_with_no_slack_are_repaired_first`. The find's case passes, in about 55 s.
