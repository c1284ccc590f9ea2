# 1004 HyperLogLogs

Subject: clients. State: current.

A HyperLogLog is a string with Redis's very bytes, and `PFCOUNT` is only a read.

The same registers have many sparse encodings. Any would be understood by Redis, but the cut-over of an import compares strings byte by byte. So runs are split and joined exactly where Redis does it, and a test compares the bytes after each of 3,000 random commands.

Redis's `PFCOUNT` writes its count into the header, and sends itself to replicas.

| option | |
|---|---|
| Do the same. | A count would wait for two parities, and fail on a stand-in or a stripe that takes no writes. |
| Never write the cache. | An import would differ from its source in eight bytes. |
| Write it only when an import repeats the command. | Chosen. A cache that is valid is used. |

So a count of a dense HyperLogLog that has changed since it was imported goes over its 16,384 registers each time. `PFADD` copies nothing unless a register rises, and for one element of a dense string writes three bytes.
A source whose `hll-sparse-max-bytes` is not the default of 3,000 turns dense at another size, and the cut-over then refuses, since those keys differ.

In one run of a development build on a heavily loaded machine, one node had 0.32 of the rate of a Valkey with no replica for `PFADD` to new keys, 0.42 to a dense one, and 0.25 for `PFCOUNT` of that.
