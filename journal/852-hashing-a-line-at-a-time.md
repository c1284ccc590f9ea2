# 852 Hashing a line at a time

Subject: speed. State: current.

XXH3 has kernels of our own for long inputs, which copy a page as they hash it, and a delta is hashed once at each holder.

**Problem.** A `SET` of 1.1 KB hashed about 31 KB on its three nodes, and the library's hash was 11% of the samples. It stops at AVX2, and cannot copy as it goes.

**Kernels.** One macro writes two kernels for AVX-512 and two for AVX2, and a test compares every length up to 5,000 with the library. The copying kernel loads each line once. An empty piece of assembly keeps the compiler from loading it again, or the copy might not be what was hashed.
Other processors copy and then use the library. Another hash function was ruled out by the lane format, and would gain nothing ([060](060-a-delta-written-once.md#a-wrong-guess)).

**One hash for a delta.** The owner hashed a delta for its log and for each frame, and a parity for the frame, for its log, for the old bytes, and after its use. Now the owner hashes it once, and sends the hash with it. A parity checks that as it takes the frame, and keeps the hash for its log.
A frame's checksum leaves out the extents of the deltas with which it begins. Behind the first message of another kind it covers everything, since only a fixed layout can be stepped over.

|bytes hashed for a mean `SET`, on three nodes|KB|
|---|---|
|before|31|
|with [copies](850-a-transaction-on-copies.md) and [the cursor](851-a-redo-cursor.md): 5.2 pages checked, 2.6 sealed, and the delta seven times|17|
|now: the delta three times|12|
|the model, which is the floor for this format|12|

The pages were counted with callgrind, and the rest follows from the code. [857](857-the-write-path-step-by-step.md) has the times.

**Short runs.** The kernels of the code took whatever was shorter than a vector byte by byte, at ten instructions each. A `SET` has about six such runs at each holder. They now take one vector of two overlapping halves.
