# 1203 A list counts its elements

Subject: formats. Kind: bug. State: current.

A packed list's length is counted from its elements, and no longer worked out from a statistic that a far expiry drops.

**Who found it.** A tester of applications (a model), as apps-1.

**How it showed.** A short list was given an expiry of 2^48 ms or more, as some libraries do for "never", and then `PERSIST`. It then read as empty, and the next push and pop deleted its elements.

**Cause.** A packed record's trailer has the bytes that clients wrote of its members. A list's length was the size of its run less that number. The longest trailer has no room for the field, so it was read as the size of the run. `PERSIST` or a nearer expiry then stored that stand-in as if it were true, which gave a length of 0.

## The fix

|option|verdict|
|---|---|
|Count the members again when a trailer gains the field.|No. It would leave the lists that 0.2.0 has stored with a wrong number.|
|Count when the trailer gives a length of 0.|No. One push makes the length 1, and still wrong.|
|Always count.|Chosen. Stored lists get their hidden elements back, and the field is now only a statistic.|

No other type takes anything but statistics from that field. The other fields of a trailer are in every form of it.

**Cost.** Each command on a packed list passes over its lengths, in 4 KiB at most. `LLEN` now reads the value's pages.

**Test.** `no_change_of_a_keys_expiry_changes_its_value` takes every type, at three sizes, to the longest trailer and back in four ways.
