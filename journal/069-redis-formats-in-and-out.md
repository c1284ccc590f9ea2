# 069 Redis's formats, in and out

Subject: backups. State: current.

Import RDB files by staging them as a backup.

**Problem.** No stock tool could get data out, and a Redis's files could not be brought in. `DUMP`, `RESTORE`, `restore` from RDB files and `export` all need Redis's serialization, and `RESTORE` takes it from any client.

## The parser

The crates `rdb` and `lzf` were not tried. The first is a tool for whole files, and the second is marked deprecated. What a node needs is a reader that trusts no length and can be stopped by the meter, so `rdb` here is our own,
with the `crc` crate for the checksum. It gives a collection in pieces of 256 members or 64 KiB. Backups read and write lanes in the same pieces.

Its samples are files that Redis 6.2, 7.0 and 8.2 and Valkey 9.1 really wrote. That paid at once. I had written the size that follows a listpack's item as Redis does, which takes three bytes for 16,383. Valkey 9.1 takes two, under the same type code, and its file failed.
The reader now accepts both. A coverage-guided fuzzer ran 8.4M inputs in 5 minutes, in 42 MB, and found nothing.

Redis 7.4 and Valkey 9 each added the expiry of fields, in encodings that the other refuses. `DUMP` writes version 9, which all accept, unless a field expires. Then it writes Valkey's, whose commands ours follow. `export` asks.

## Getting a file's keys to their lanes

These were reasoned about, and only the last was built.

| option | against it |
|---|---|
| Send each key with `RESTORE`, as a client. | It needs no shared store. But slots are served while half filled, an interrupted run cannot be told from a cluster in use, and a collection of over 3 MiB is not atomic. It would be a second restore, with weaker promises. |
| Let each lane read the files. | A file is in no order, so 80 lanes a node would each parse all of it. |
| Convert the files into a backup. | Lanes would be built twice, and the command would have to forge logs and manifests. |
| **Stage the keys, sorted by slot.** | The nodes must reach a store. |

Staging is one more `KeySource`, so closing slots, `--replace`, resuming and `--cancel` are those of any restore. Runs of 128 MiB bound the command's memory, and a lane makes two ranged reads of each run that may have its slots.

With 500,000 mixed records of 321 MiB in three files, on a release build and a busy machine:

| | CPU time | peak memory |
|---|---|---|
| `restore`, which checks and stages | 3.1 s | 227 MiB |
| `export` | 8.6 s | 36 MiB |

The exported files, put under a Redis Cluster of three masters, gave each the `DEBUG DIGEST` that it had before. Both commands use one thread, so terabytes take hours.

A finished staging is never written again. Keys expire between two runs of the command, so runs would divide differently, and a node that read some of each could miss keys with no error.

## Bits

`SETBIT` could have read the string, changed it and written it back, as `SETRANGE` did: the delta would be one byte either way. But that accesses every page of the string, and in a rebuild must decode them all.
So `keyspace` reads and writes part of a string, and `GETRANGE`, `SETRANGE` and `STRLEN` use that too.

The comparison with Redis found one difference that I kept. If every write of a `BITFIELD` fails its `OVERFLOW FAIL`, Redis still lengthens the string, yet breaks no `WATCH`. Here it does.
