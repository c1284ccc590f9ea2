# 224 A request that had partly arrived ran under an earlier lease

Subject: protocol. Kind: bug. State: current.

A request arrives with its last byte.

**How it showed.** A client sent a `GET` and the first byte of another. The owner was cut off and replaced, the key was written, and the rest of the second `GET` read the old value.

**Cause.** When a request waits, all the input behind it counts as having arrived by then. That included a request of which only the start had.

**Fix.** The earlier time holds only for a request that ends within those bytes. It costs one call for each request.

**Test.** `a_request_that_had_partly_arrived_needs_a_lease_from_after_its_last_byte`.
