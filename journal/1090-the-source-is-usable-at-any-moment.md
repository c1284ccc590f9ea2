# 1090 The source is usable at any moment

Subject: backups. State: current.

The fence also takes away the commands that name no key, and a long list, stream or string is locked while it is read for the way back.

`go-back --lose-unsent-writes` takes the source as it is, and so does an operator whose whole cluster is gone. Two things could leave it worse than merely behind.

## A flush passed the fence

The fence of [892](892-the-cut-over-and-the-way-back.md) took only rules on keys, and `FLUSHALL`, `FLUSHDB` and `SWAPDB` name none. An application that tries the old side first would get `OK` there, empty the way back, and never flush Stripewell.

| option | |
|---|---|
| `-@write` | It also has commands that change no key, and would hide which rights a user had. |
| Deny the three, and grant them again. | The user's rules would not read as they did, since Redis 7.2 keeps each as it was typed. |
| Deny the three, and keep the whole list of rules. | Chosen. If somebody has changed the list meanwhile, only the three are granted again, so that a withdrawn right stays withdrawn. |

The list has a disabled user of its own. With one keeper for both kinds of rule, a second fence after a breach would have saved the fenced commands as the original ones.

## A long list could be torn

A list that one request cannot read was read by rank in several. A pop between two of them hid an element that never left, and the source lacked it until the next sending. A busy queue was so nearly always wrong there.

| option | |
|---|---|
| Send it only if it did not change. | A busy queue would never be sent, and the source would keep it as it was at the cut-over. |
| Follow each edit's shift of the ranks, and read the changed ends last. | It stops no writer. But every edit of a sequence would need a hook that survives rollbacks, and streams' groups one more. Not built. |
| `DUMP`, which runs in slices. | Its reply must fit a twentieth of the node's memory. |
| Keep the key's [lock](1002-large-values-in-slices.md) from the first piece to the last. | Chosen. The node holds one piece at a time, and a reader that dies or stalls loses the lock. |

The price is that the key's writers wait. So the sender leaves such a key alone for nine times as long as it had it locked, and puts it back in the log meanwhile. `status` counts that in the lag.
Hashes and sets are not locked: their scan has every member that stays, and a leaderboard of millions would stall for a second.

Strings of over 1 MiB now go the same way. They were read in one reply, which by the limits a node with under 512 MiB refuses, so the way back would have stood still.

## go-back gave up after 15 s

A lane that changes owner is sent back in full, which takes minutes at any real size. The sender now reports the keys that it has gone over, and `go-back` waits for as long as that figure moves, through at most three new beginnings.

That was not all. The recorded check had one master and 1,364 lanes of 16 keys each, on starved cores (`-episodes move-in -layout 4+2/8x2 -seed 120008`). To send 194 of them again took 13 s, and two more runs of `go-back` missed their second of pause. Its logs showed two causes.

- Round trips went by the number of lanes, and not of keys: 8 lanes at a time in a resend, and 64 in a round of changes, with three round trips for each group. The number now follows the keys that the last group gave, up to 512. A quiet round of that cluster takes 7 round trips in place of 66.
- A batch went on after the last one's last key, and did not wrap around. So a log of two keys could need two rounds, and with many lanes some log always did. `status` then said "22 s behind" of a source that was one round behind.

## The guide's steps were in an unsafe order

It had applications turn to the other side on `LOADING` before the import had closed Stripewell. A Redis that restarts says `LOADING` too. The import now comes first.
