# 078 A fast codec for records

Subject: memory. State: current.

The default codec is our own, which packs ids as LZ4 cannot.

**Problem.** [051](051-what-compression-would-save.md) chose LZ4 with a dictionary. The goal is 0.65x at 6+2 for JSON with random ids. Parity, holes, keys
and the processes themselves leave room for that only if values shrink about 3 times. On generated inventories and sessions, in which every id and token is
random, LZ4 gave 2.45. An inventory has six UUIDs, which LZ4 stores whole: 216 of its 420 compressed bytes.

| option | verdict |
|---|---|
| LZ4's format, with our own encoder and `lz4_flex` to decode (`53e6230`) | Built, and removed in `d302346`. |
| Zstandard for everything | Its ratio is enough, but it takes three times as long to decompress, and most requests are reads. It is `--compress tight`. |
| Huffman codes over LZ4's output | Not built. It would pay for every byte at every read, to gain on the ids. |
| **A byte-aligned format of our own** | Chosen. |

The format adds two things to LZ4's. A run of literals that is a UUID, hexadecimal, a number or base64 is packed at 4 or 6 bits a character. And a match at
about the same distance as the last takes one byte, not two: records of one shape have their fields in one order.

`cargo run --release -p stripewell-compression --example codecs` gives the ratio, and the microseconds to compress and to decompress one record. Dictionaries are
52 KiB (60 for LZ4), and no record that is measured was trained on. Times are the best of five passes on a busy machine, and good to perhaps a fifth.

| records (mean size) | LZ4 | ours | Zstandard 3 |
|---|---|---|---|
| inventories, JSON (1,071 B) | 2.54, 2.8, 0.47 | 3.70, 3.0, 0.60 | 3.90, 4.7, 1.6 |
| sessions, JSON (880 B) | 2.41, 2.1, 0.30 | 3.44, 2.0, 0.43 | 3.42, 3.8, 1.4 |
| matches, MessagePack (723 B) | 2.48, 2.0, 0.34 | 2.78, 2.4, 0.44 | 3.26, 3.1, 1.3 |
| statistics, protobuf (311 B) | 1.46, 1.0, 0.13 | 1.45, 0.7, 0.09 | 1.65, 2.5, 0.9 |
| tokens, base64 (192 B) | 1.00, 0.3, 0 | 1.31, 0.3, 0.10 | 1.21, 2.1, 0.9 |
| real: Warframe's skins (793 B) | 3.65, 2.4, 0.44 | 3.76, 2.1, 0.44 | 4.74, 3.5, 0.9 |
| real: Dota's abilities (404 B) | 2.94, 1.5, 0.29 | 3.08, 1.3, 0.27 | 3.56, 2.1, 0.7 |
| real: Pokémon's species (768 B) | 5.04, 1.5, 0.32 | 5.41, 1.6, 0.37 | 6.44, 2.1, 0.7 |

So the large gain is on ids. On the real records, which have none, it is 3% to 7%. The price is a decoder of our own: 100 lines of safe Rust and the
runs, under property tests and `cargo fuzz run codecs`.

**What failed.** The first encoder took twice as long as LZ4's: 5.5 µs for an inventory. Its search for a near match was written to be vectorized by the compiler, and was
not. It now uses `wide`, keeps the dictionary and the value in one buffer, and ranks its three candidates without a branch. Longer strides over bytes that match
nothing saved a tenth of the time, and at the longest cost sessions a fifth of their ratio. They were not kept.

**Wrong guess.** That every fifth sample would do to hold out. The mix has five shapes in turn, so one shape was never trained on, and the mix seemed to give 2.04. A
cluster that wrote the same records stored them at 0.43 of their size. Samples are now held out by multiples of the golden ratio.
