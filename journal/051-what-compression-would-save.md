# 051 What compression would save

Subject: memory. State: current.

Compression with dictionaries would save more than any change of code.

**Problem.** Parity cannot take memory below (k+m)/k of the raw data. Compressing values could. How far, and for how much CPU?

**Method.** A patched `bcef162` compressed in `SET` and expanded in `GET`, with one dictionary of 64 KB that was trained on other records. Eight nodes
at 6+2 held 1 GB raw, which took 1.45x without compression. CPU is relative to the same build with compression off, unpipelined / 16 deep, and is good to
about 0.1.

**Limits.** Hashes and latency were not measured. The records are from real games and cannot be published, and the patch is not in the repository, so
these figures cannot be reproduced from it. Nobody has seen Kestrel's records, and their encoding decides the result.

| records (mean size) | memory with LZ4 | its CPU | with zstd 1 | its CPU |
|---|---|---|---|---|
| players' match state, JSON (2.9 KB) | 0.40x | 1.02 / 1.06 | 0.28x | 1.20 / 1.20 |
| inventory items, JSON (1 KB) | 0.57x | 1.05 / 1.08 | 0.45x | 1.19 / 1.50 |
| sessions with random tokens, half generated (800 B) | 0.59x | 1.06 / 0.98 | 0.46x | 1.31 / 1.23 |
| inventory items, NBT (1.3 KB) | 0.78x | 1.07 / 1.05 | 0.65x | 1.32 / 1.50 |
| six shapes mixed (720 B) | 0.83x | 1.07 / 1.10 | 0.71x | 1.30 / 1.48 |
| dense numeric protobuf (540 B) | 1.14x | 1.09 / 1.26 | 1.04x | 1.32 / 1.66 |
| already gzipped (1 KB) | | | 1.43x | 1.16 / 1.22 |

**Finding.** With LZ4 and a dictionary, the JSON, NBT and mixed records fit in less memory than their raw size, parity included, for about a tenth
more CPU at most. Dense protobuf does not, and data that is already compressed gains nothing.

## Which compressor

| on the mixed records, cold | ratio | µs to compress / expand |
|---|---|---|
| LZ4 with no dictionary | 1.10 | 1.4 / 0.2 |
| the C library's LZ4, with a prepared dictionary | 1.91 | 1.9 / 0.4 |
| `lz4_flex`, which hashes the dictionary again at each call | 1.89 | 19 / 0.4 |
| an LZ4 encoder of our own: 80 lines of safe Rust, not fuzzed | 2.06 | 1.8 / 0.3 |
| LZ4-HC 9, in the same format | 2.33 | 14 / 0.4 |
| zstd 1 | 2.35 | 3.5 / 1.8 |
| FSST | 1.18 | 4.5 / 0.5 |

## Dictionaries

- 1 MB of samples is plenty, and trains in 16 ms. A dictionary for each shape of record beats one for all: 2.17 against 1.91.
- With 80 dictionaries in use at once, compressing costs twice as much. Eight add a tenth.
- A failed attempt to compress takes 0.3 to 2.4 µs. An entropy probe wrongly rejects up to a fifth of protobuf records, so backing off by recent results is better.
- Five months of real drift in the records cost 6% of the ratio. Ten added fields cost 17%, and renamed fields 45%.

## A design: reasoned, not built

- Compress on write. The average key is rewritten every 76 minutes, so compressing only cold records would write nearly everything twice.
- Keep a dictionary as a block in each lane that uses it, written by an ordinary delta before its first record. Any cut that keeps a record then keeps its
  dictionary. Never put one in the map, because it is made of pieces of real values.
- Train once for a node, off the event loop. Cache prepared dictionaries by the hash of their content, since a cut can reuse a number. Verify their pages
  first: one flipped bit spoils many values.
- Keep a few in each lane, with reference counts, and retire the oldest by a paced rewrite. Adopt a new one only if it wins on samples that it has not seen.
- Leave a value uncompressed after a partial write, and compress it again once it is idle.
- The risk: capacity comes to depend on the data, and nothing is evicted. A client that starts to encrypt takes the cluster back to 1.4x, and into `OOM`.
