# 1683 A plus skipped entries at a gateway

Subject: clients. Kind: bug. State: current.

A gateway replaces the `+` of a blocking `XREAD` by 0 if its stream is empty.

**Found** by a tester of gateways and clients (a model), as doors-3. The reader's node froze, three entries were added at the heir, and the reader got only the last.

**Cause.** The gateway sends the request again, and had pinned only `$`. A `+` then meant the newest entry.

**Fix.** It looks `+` up in the same way. A stream that has an entry answers at once, so its `+` stays.

**Test.** `a_wait_for_new_entries_that_a_gateway_repeats_starts_where_it_first_did`.

**Cost.** One more round trip for such a request.
