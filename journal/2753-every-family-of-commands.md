# 2753 Every family of commands

Subject: speed. State: current.

`cargo xtask measure commands` times 82 operations beside Valkey. Most reads are near Valkey's cost, and most writes take three to six times as much.

This is its first run, and **none of the gaps below has been worked on**, apart from inventories (journal/2751). It is one run on three cores of a very busy machine, so a ratio may be off by half.
The build is a plain one of 020f7688 without its change to Lua. It edits compressed hashes, but overwrites no counter in place.

> The first three were profiled since, and two of the guesses were partly wrong: see [3254](3254-the-profile-guided-build-timed.md).

## The worst, and what to try

The causes are guesses from the code. None has been profiled.

- **A `SET` of 100 KB** takes 1.3 ms, or 13 ns a byte, where a `GET` takes 0.9. Look for page faults in the logs, whose room a small ledger keeps trimming.
- **A short list as a queue.** A packed list moves all its bytes at each pop from the front, and changes its record's size twice. A gap at the front, as the leaves of a long list have, would end both.
- **`PFCOUNT`** takes 12 µs for Valkey's 1. It probably verifies all twelve pages to read the cached count in the first.
- **`HSET` among 100 items** expands and walks 6 KB of tokens. Beyond 2 KB or so, compressing a hash in parts would pay.
- **`ZPOPMIN` with `ZADD`** changes two trees twice.

The release's training had no compressed hash, transaction, list or stream, and no node that held only parity. It now has them, through the same kind of templates but on other data. What that gains has not been measured.

## Every row

Requests per CPU second over Valkey 9.1's, and µs of all servers' CPU for an operation, 16 deep.

|ratio|Stripewell|Valkey|operation|
|---|---|---|---|
|0.04|1310.8|48.1|100 KB: `SET @ *100000`|
|0.07|52.8|3.8|20 elements: `RPUSH @ *40; LPOP @`|
|0.09|108.5|9.7|20,000 scores: `ZPOPMIN @; ZADD @ #100000 new:#1000000000`|
|0.09|11.7|1.0|10,000 visitors: `PFCOUNT @`|
|0.11|37.7|4.0|20 elements: `LPUSH @ *40; LTRIM @ 0 19`|
|0.13|38.4|5.0|100 items: `HSET @ slot:#100 ITEM`|
|0.13|28.7|3.8|200 B: `RENAME @ @new; RENAME @new @`|
|0.15|34.8|5.3|20,000 fields: `HEXPIRE @ 9#1000 FIELDS 1 field:#20000`|
|0.16|18.8|3.0|20,000 fields: `HSET @ field:#20000 *50`|
|0.16|13.0|2.1|20,000 elements: `LMOVE @ @ LEFT RIGHT`|
|0.17|13.5|2.3|20,000 elements: `RPUSH @ *40; LPOP @`|
|0.18|108.2|19.2|100 KB: `BITCOUNT @`|
|0.20|13.9|2.7|20,000 fields: `HINCRBY @ count:#1000 1`|
|0.20|24.4|4.9|200 B: `MSET @a *200 @b *200`|
|0.20|19.0|3.9|20,000 members: `SADD @ player:#40000; SREM @ player:#40000`|
|0.21|49.6|10.4|20,000 scores: `ZADD @ #100000 player:#20000`|
|0.22|7.9|1.8|200 B: `SETRANGE @ #150 *8`|
|0.23|19.9|4.6|an inventory: `HSET @ slot:#18 ITEM slot:#18 ITEM`|
|0.23|26.0|6.0|an inventory: `HSET @ loot ITEM; HDEL @ loot`|
|0.24|24.8|5.9|an inventory: `MULTI; HINCRBY @ gold 3; HSET @ slot:#18 ITEM; EXEC`|
|0.24|13.0|3.2|an inventory: `HINCRBY @ gold 3`|
|0.25|30.6|7.5|20,000 scores: `ZINCRBY @ 5 player:#20000`|
|0.26|6.9|1.8|2,000 entries: `XADD @ MAXLEN ~ 2000 * event *40`|
|0.27|20.7|5.5|50 members: `SADD @ player:#100; SREM @ player:#100`|
|0.27|13.9|3.7|a counter: `INCRBYFLOAT @ 1.5`|
|0.27|12.2|3.3|200 B: `SET @ *200 EX 600`|
|0.28|6.4|1.8|a counter: `INCR @`|
|0.28|5.8|1.6|20,000 scores: `ZSCORE @ player:#20000`|
|0.28|14.4|4.1|an inventory: `HSET @ slot:#18 ITEM`|
|0.29|7.6|2.2|200 B: `EXPIRE @ 9#1000`|
|0.29|16.4|4.8|200 B: `SET @lock x NX PX 500; DEL @lock`|
|0.32|7.4|2.4|100 KB: `SETRANGE @ #90000 *8`|
|0.33|27.2|9.0|an inventory: `EVALSHA SCRIPT 1 @ 2`|
|0.35|6.9|2.4|an inventory: `EXPIRE @ 9#1000`|
|0.36|7.6|2.7|20 elements: `LSET @ #20 *40`|
|0.36|19.0|6.8|50 scores: `ZADD @ #100000 player:#50`|
|0.38|16.4|6.2|50 scores: `ZINCRBY @ 5 player:#50`|
|0.38|8.5|3.2|20,000 scores: `ZRANK @ player:#20000`|
|0.40|12.5|5.0|a counter: `EVALSHA SCRIPT 1 @`|
|0.42|6.4|2.7|200 B: `SET @ *200`|
|0.42|3.8|1.6|10,000 visitors: `PFADD @few visitor:#300`|
|0.43|50.3|21.6|50 members: `SUNIONSTORE @copy @`|
|0.43|3.3|1.4|20,000 members: `SISMEMBER @ player:#40000`|
|0.51|3.3|1.7|10,000 visitors: `PFADD @ visitor:#1000000000`|
|0.52|88.7|46.5|100 KB: `GET @`|
|0.55|4.7|2.6|200 B: `GETEX @ EX 9#1000`|
|0.56|7.5|4.2|100 items: `HGET @ slot:#100`|
|0.59|4.4|2.6|100 KB: `SETBIT @ #800000 #2`|
|0.60|4.9|2.9|20,000 fields: `HGET @ field:#20000`|
|0.64|3.6|2.3|an inventory: `HLEN @`|
|0.65|5.6|3.6|20,000 scores: `ZRANGE @ 0 9 REV WITHSCORES`|
|0.65|1.6|1.0|2,000 entries: `XLEN @`|
|0.66|206.0|135.6|100 items: `EVALSHA SCRIPT 1 @`|
|0.68|3.6|2.4|200 B: `MGET @ @a @b @c`|
|0.68|11.2|7.6|20,000 elements: `LRANGE @ 0 99`|
|0.73|3.1|2.3|100 KB: `GETRANGE @ 5000 5100`|
|0.73|2.5|1.8|200 B: `EXISTS @`|
|0.73|4.6|3.4|50 members: `SRANDMEMBER @`|
|0.73|2.3|1.7|200 B: `TTL @`|
|0.83|2.2|1.8|200 B: `STRLEN @`|
|0.84|3.7|3.1|20,000 elements: `LINDEX @ #20000`|
|0.85|2.8|2.4|50 members: `SCARD @`|
|0.91|2.6|2.3|200 B: `GETRANGE @ 10 50`|
|0.91|4.2|3.8|an inventory: `HMGET @ gold gems slot:#18`|
|1.01|6.3|6.3|50 scores: `ZRANGE @ 0 9 REV WITHSCORES`|
|1.03|2.1|2.2|50 members: `SISMEMBER @ player:#100`|
|1.04|3.3|3.4|an inventory: `HGET @ slot:#18`|
|1.04|29.7|30.9|20,000 fields: `HSCAN @ 0 COUNT 100`|
|1.07|3.7|3.9|50 scores: `ZRANK @ player:#50`|
|1.08|1.9|2.0|20 elements: `LLEN @`|
|1.09|3.0|3.3|20 elements: `LRANGE @ 0 9`|
|1.10|20.5|22.6|50 members: `SINTER @ @copy`|
|1.21|1.8|2.1|200 B: `GET @`|
|1.26|24.4|30.7|100 items: `HGETALL @`|
|1.29|4.0|5.1|50 scores: `ZCOUNT @ 10 40`|
|1.33|17.4|23.1|20,000 scores: `ZRANGE @ #20000 +inf BYSCORE LIMIT 0 100`|
|1.39|2.0|2.8|20 elements: `LINDEX @ #20`|
|1.43|2.9|4.1|2,000 entries: `XRANGE @ - + COUNT 10`|
|1.50|2.7|4.0|50 scores: `ZSCORE @ player:#50`|
|1.65|5.7|9.4|an inventory: `HGETALL @`|
|1.67|3.5|5.9|20,000 members: `SRANDMEMBER @`|
|1.88|5.6|10.6|50 members: `SMEMBERS @`|
