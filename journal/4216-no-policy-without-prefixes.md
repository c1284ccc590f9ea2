# 4216 Any program could start the eviction of sessions

Subject: memory. Kind: bug. State: current.

**Found by** the review of seams. `CONFIG SET maxmemory-policy volatile-lru`, which libraries send unasked, covered every key that has an expiry.

**Fix.** Nodes and controllers refuse to turn a policy on until `maxmemory-prefixes` has been set. `*` is stored as the empty prefix, which 0.4.0 also takes to cover every key. So an empty list means that none has been set, and the map keeps its format. A policy that 0.4.0 has turned on with no prefix stays on.

**Cost.** Whatever turns eviction on for all keys needs one more setting. During an upgrade, a node and a controller of different releases disagree on how `*` is stored, so setting it may get `TRYAGAIN`.

**Test.** `no_policy_is_turned_on_until_the_prefixes_have_been_set`.
