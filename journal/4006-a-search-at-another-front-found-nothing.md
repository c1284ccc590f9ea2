# 4006 A search at another front found nothing

Subject: clients. Kind: bug. State: current.

Every front forwards a search for the hot slot's tag.

**Found by** fronts8-16. k41 is its other side.

**How it showed.** A client behind a NAT fetched the map from one address, and sent `KEYS {t}*` from another. It got no key, and no error.

**Cause.** A front forwarded a search only for the addresses that it is shown to.

**Fix.** Any front forwards it, and so does a former front.

**Cost, and why k41 has no fix.** A client that asks only the slot's node and one that asks every master send a front the same bytes. The first needs the keys, and the second gets them from the owner too. A redirection would fail the round over all masters. So one of the two must be wrong, and a repeat is the lesser harm: `SCAN` allows repeats anyway. Such a round now gets the keys once from each front, and not twice in all.

**Test.** `a_search_for_the_hot_tag_finds_its_keys_at_any_front`.
