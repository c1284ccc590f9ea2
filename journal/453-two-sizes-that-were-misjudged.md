# 453 Two sizes that were misjudged

Subject: memory. Kind: bug. State: current.

`estimate` missed the expiries of fields, and a short score counted as 8 B.

**How it showed.** For inventories in which every item expires, `estimate` gave lanes of 62 MB where they took 129 MB. For sorted sets with scores of four digits, it and `status` counted 37% more raw data than clients had written, and so showed too low a ratio.

**Cause.** `estimate` never asked for the expiries of fields. Every score counted as 8 B.

**Fix.** It asks with `HPTTL`, and takes a refusal to mean that the server has none. A whole score of under eight characters counts as those.

**Cost.** One more command for each sampled hash.

**Tests.** `an_estimate_counts_the_expiries_of_fields`, `a_packed_collection_counts_as_what_clients_wrote`.
