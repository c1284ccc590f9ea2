# 4803 A rebuild fetched the pages that it had

Subject: rebuilding. Kind: bug. State: current.

A rebuild asked for whole spans, though clients' decodes had brought some of their pages.

**Found by** the run on 240 servers, as full-6. The sources sent over twice what the heirs gained.

**Cause.** Each request began at an absent page, and went on to the end of its span. Clients' decodes leave the absent pages scattered.

**Fix.** A batch is made of runs of absent pages, up to 128 of them. Sources of 0.4.0 take those as they are.

**Cost.** Each run has a header of 18 bytes and its own versions. On one machine, sources now send 5.8 to 6.1 bytes for each that is rebuilt, where they sent 6.1 to 6.3.

**Test.** `a_rebuild_does_not_fetch_the_pages_that_clients_have_had_decoded`.
