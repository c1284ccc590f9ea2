# 857 The write path, step by step

Subject: speed. State: open.

Each step of the stripe's side of a write was timed alone and left out; together they gain about a fifth on the mix, and a `SET` is still far from its budget.

## Each step alone, and left out

One build had a switch for each step, and 19 clusters took turns on eight cores of a quiet Zen 3 machine. Each had 16 nodes at 6+2, state directories, default flags and 2 million keys. Requests came 16 deep from 1,024 connections, with Zipf keys, and every answer was checked.
Cells are requests a CPU second over the build with every step, as the median and range of five rounds of 1.2 s. The idle clusters' ticks cost each about a tenth, and single rounds differ by as much, so only the larger effects are real.

|step|left out: 77% reads|left out: `SET`|alone: 77% reads|alone: `SET`|
|---|---|---|---|---|
|[copies](850-a-transaction-on-copies.md), with kept pages|0.90 (0.78–0.94)|0.95 (0.89–1.01)|0.90 (0.83–0.99)|0.93 (0.81–0.98)|
|[the cursor](851-a-redo-cursor.md)|0.94 (0.87–0.98)|0.98 (0.93–1.18)|0.85 (0.79–0.88)|0.92 (0.80–0.99)|
|[adding from the receive buffer](854-a-short-way-for-deltas.md), with its layout and prefetch|0.89 (0.83–1.05)|0.93 (0.88–1.01)|0.94 (0.90–1.07)|0.93 (0.81–1.01)|
|[the hash's kernels](852-hashing-a-line-at-a-time.md), with AVX2 only|0.95 (0.88–1.01)|1.03 (0.88–1.05)|0.90 (0.78–0.96)|0.88 (0.83–0.94)|
|[huge pages](853-huge-pages-in-a-state-directory.md)|0.93 (0.87–1.09)|0.97 (0.85–0.99)|0.89 (0.81–0.91)|0.93 (0.87–0.95)|
|[kept pages](855-pages-that-a-lane-keeps.md)|1.00 (0.88–1.04)|1.02 (0.97–1.14)|||
|prefetching a lane's state, since removed|0.98 (0.91–1.04)|1.06 (0.93–1.15)|||
|no step|0.82 (0.81–0.94)|0.91 (0.78–0.96)|||
|d1a272ec|0.90 (0.79–1.01)|0.95 (0.84–1.00)|||
|Valkey 9.1|2.29 (2.14–2.51)|4.00 (3.71–4.11)|||

"Alone" is to be read against "no step". Every variant had an early form of the rolling executor, and the tests of the switches, which is why "no step" is below d1a272ec.

Three more variants only bound what is left:

|variant|77% reads|`SET`|
|---|---|---|
|no commits of logs' headers, and parities' records in one hot buffer (unsafe)|1.00 (0.93–1.06)|1.16 (1.03–1.18)|
|no checksum of frames' messages (unsafe)|1.01 (0.88–1.08)|1.07 (0.90–1.14)|
|a busy turn always gathers deltas for up to 1 ms|1.02 (0.92–1.09)|1.01 (0.93–1.06)|

The second led to [one hash for a delta](852-hashing-a-line-at-a-time.md).
