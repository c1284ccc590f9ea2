# 1093 Two million members

Subject: clients. State: open.

Searches of lists, reads of streams and payloads of up to 200 MiB now run in slices, while `SORT`, and pops or samples of very many members at once, are still refused.

We gave each type two million members, and sent it every command whose work grows with them.

| was refused | now | instead of |
|---|---|---|
| `LPOS`, `LREM` and `LINSERT` | The search runs in slices under the key's lock. The command then runs again, and is handed the ranks. | Slices from the start, which would lock a long queue whose element is at its front. The first 3 MB are searched at once. |
| `XRANGE`, `XREVRANGE` and `XREAD` | Their replies are written in slices. | A shorter reply, which a client that reads a stream once would take for all of it. |
| `XREADGROUP` with no `COUNT` | It gives 5,000 entries at a time. A consumer loops anyway, and one that had fallen behind was refused for ever. | 10,000, which we tried first. To give those again took over 25 ms. |
| `DUMP` and `RESTORE` over 16 MiB | Only `RESTORE` may be a longer request. Its checksum is checked in slices. `DUMP` gives only what the same node has room to take back. | A higher limit for every request, which no other command could use. |

## What failed

- The allocator copies a buffer that grows, so a long request gets all its room once 4 MiB have come. But a node that is short of memory frees spare room after each read, and so copied the request again and again. A sorted set took 7.1 s to restore in place of 1.9, and the list had not ended after two minutes.
- By reading, a request in slices counted its own bytes as a backlog behind it. A `RESTORE` of over 256 KiB that took 3 s would have lost its connection.

## Figures

One run of a development build at 2+1, on four reserved cores of a shared machine, beside Valkey 9 with no replica. The list's elements have 100 B, and other members 16 to 25 B.

| two million members | ms | Valkey, ms |
|---|---:|---:|
| `DUMP` of a sorted set, 50 MB | 450 | 810 |
| its `RESTORE` | 1,920 | 900 |
| `DUMP` of a hash, 46 MB | 570 | 540 |
| its `RESTORE` | 1,080 | 520 |
| `DUMP` of a list, 204 MB, or 26 MB as Valkey compresses it | 1,100 | 280 |
| its `RESTORE` | 1,650 | 290 |
| `DUMP` of a stream, 46 MB, or 16 MB | 430 | 110 |
| its `RESTORE` | 1,140 | 130 |
| `LREM` of the last element | 73 | 46 |
| `LRANGE` of all | 647 | 198 |
| `XRANGE` of all | 347 | 488 |
| `XREAD` of all | 450 | 521 |
| `ZRANGESTORE` of all | 3,630 | 1,724 |
| `ZINTERSTORE` with a set | 2,111 | 3,713 |

That run did not time other keys meanwhile.

## Still refused

- `LPOP`, `ZPOPMIN`, `SPOP`, `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER` of a million. The last four stop a Valkey for 5 s. `ZPOPMIN` of 20,000 was refused too, and now removes them as a trim does, but has not been timed again.
  The next step is to write a pop's reply in slices, and trim in its last transaction.
- `SORT` of over 100,000 elements, and `DUMP` of a stream with over 100,000 pending entries.
- `XPENDING` with `IDLE` and `XGROUP DELCONSUMER` over about 400,000 pending entries, as in [992](992-queues-beside-valkey.md).
