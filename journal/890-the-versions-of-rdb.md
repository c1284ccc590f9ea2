# 890 The versions of RDB

Subject: formats. State: current.

Read every version of RDB that is current, and refuse an unknown type by its name rather than a file by its number.

**Problem.** We read RDB up to version 12, and Valkey's 80. Redis 8.6 writes 13, and each release since has taken another number. So `restore` and `RESTORE` refused a current Redis whole,
though its strings, hashes and sets are encoded as before.

| option | |
|---|---|
| Accept any version. | A later one may change what an old type's number means. Redis and Valkey already give the same numbers to different types. |
| Accept the versions whose sources we have read, and judge each type. | Chosen: Redis's up to 17, and Valkey's 80 and 81. The version says whose numbers apply. |

RDB has no lengths, so a type that cannot be parsed cannot be skipped either. The new revisions of streams, and arrays, are parsed so that `--skip-unsupported` can pass them.
The other new types, which [data.md](../docs/data.md#moving-in-from-rdb-files) lists, stop the reader with their names.

The tests hold files that Redis 8.6.2 and 8.8.0 wrote. We had no build of Redis 8.10 or later, nor of Valkey 9.2. Their versions are tested only with an older file under the newer number, and their types only for being named.
