# Each family of commands

One of five nodes at 3+2 with state directories, or one of five masters with no replicas, has the keys and gets the load. The CPU of every server process counts, and so that of the parities. An operation is the commands of one row, for a key that is drawn at random. In a row, `@` is that key, `#20` a random number under 20, and `*40` forty random bytes. Any error fails the run.

Made by `cargo xtask measure commands`. Each cell is the median of its runs, then the least and the greatest; [commands.json](commands.json) has every run.

|  | Stripewell | Valkey |
| --- | --- | --- |
| **Operations per server CPU second, 16 deep** |  |  |
| 200 B: `GET @` | 312k (305k–847k) | 550k (289k–632k) |
| 200 B: `MGET @ @a @b @c` | 144k (130k–268k) | 390k (220k–447k) |
| 200 B: `EXISTS @` | 288k (253k–504k) | 650k (387k–783k) |
| 200 B: `TTL @` | 303k (291k–606k) | 754k (384k–803k) |
| 200 B: `STRLEN @` | 363k (279k–446k) | 790k (363k–882k) |
| 200 B: `GETRANGE @ 10 50` | 392k (215k–516k) | 680k (340k–711k) |
| 200 B: `SET @ *200` | 209k (85.9k–256k) | 537k (283k–620k) |
| 200 B: `SET @ *200 EX 600` | 114k (44.0k–131k) | 390k (193k–492k) |
| 200 B: `EXPIRE @ 9#1000` | 201k (57.7k–204k) | 483k (286k–632k) |
| 200 B: `GETEX @ EX 9#1000` | 221k (59.2k–229k) | 412k (262k–537k) |
| 200 B: `SETRANGE @ #150 *8` | 166k (70.7k–217k) | 608k (370k–674k) |
| 200 B: `MSET @a *200 @b *200` | 60.7k (26.8k–90.2k) | 314k (171k–324k) |
| 200 B: `SET @lock x NX PX 500; DEL @lock` | 76.2k (41.2k–114k) | 266k (194k–273k) |
| 200 B: `RENAME @ @new; RENAME @new @` | 46.8k (26.6k–50.5k) | 196k (153k–223k) |
| 100 KB: `GET @` | 18.5k (11.9k–18.8k) | 29.5k (27.9k–36.4k) |
| 100 KB: `GETRANGE @ 5000 5100` | 528k (477k–531k) | 630k (506k–630k) |
| 100 KB: `BITCOUNT @` | 4604 (4593–4814) | 112k (97.3k–115k) |
| 100 KB: `SETRANGE @ #90000 *8` | 175k (164k–228k) | 621k (609k–657k) |
| 100 KB: `SETBIT @ #800000 #2` | 279k (213k–284k) | 600k (510k–616k) |
| 100 KB: `SET @ *100000` | 1532 (1475–1547) | 26.3k (25.6k–26.7k) |
| an inventory: `HGET @ slot:#18` | 430k (334k–488k) | 452k (247k–508k) |
| an inventory: `HMGET @ gold gems slot:#18` | 285k (228k–372k) | 407k (250k–423k) |
| an inventory: `HGETALL @` | 165k (164k–236k) | 153k (99.4k–192k) |
| an inventory: `HLEN @` | 246k (219k–413k) | 629k (476k–734k) |
| an inventory: `HINCRBY @ gold 3` | 107k (56.0k–161k) | 568k (336k–594k) |
| an inventory: `HSET @ slot:#18 ITEM` | 83.0k (53.3k–92.0k) | 487k (206k–502k) |
| an inventory: `HSET @ slot:#18 ITEM slot:#18 ITEM` | 67.7k (50.2k–74.1k) | 392k (350k–405k) |
| an inventory: `HSET @ loot ITEM; HDEL @ loot` | 46.0k (27.5k–49.9k) | 261k (260k–310k) |
| an inventory: `EVALSHA SCRIPT 1 @ 2` | 42.3k (32.8k–45.6k) | 128k (128k–134k) |
| an inventory: `MULTI; HINCRBY @ gold 3; HSET @ slot:#18 ITEM; EXEC` | 61.5k (28.2k–62.0k) | 209k (204k–216k) |
| an inventory: `EXPIRE @ 9#1000` | 167k (117k–212k) | 525k (458k–599k) |
| 50 scores: `ZSCORE @ player:#50` | 721k (688k–756k) | 468k (350k–487k) |
| 50 scores: `ZRANK @ player:#50` | 448k (432k–609k) | 488k (293k–506k) |
| 50 scores: `ZRANGE @ 0 9 REV WITHSCORES` | 309k (302k–327k) | 278k (196k–361k) |
| 50 scores: `ZCOUNT @ 10 40` | 414k (376k–498k) | 324k (246k–383k) |
| 50 scores: `ZADD @ #100000 player:#50` | 73.6k (62.4k–83.2k) | 294k (228k–306k) |
| 50 scores: `ZINCRBY @ 5 player:#50` | 81.0k (75.0k–84.8k) | 289k (221k–379k) |
| 20 elements: `LRANGE @ 0 9` | 480k (475k–501k) | 374k (238k–432k) |
| 20 elements: `LINDEX @ #20` | 474k (440k–678k) | 507k (341k–604k) |
| 20 elements: `LLEN @` | 423k (316k–708k) | 710k (425k–765k) |
| 20 elements: `RPUSH @ *40; LPOP @` | 47.9k (33.8k–89.8k) | 351k (218k–389k) |
| 20 elements: `LPUSH @ *40; LTRIM @ 0 19` | 36.4k (31.5k–74.3k) | 320k (236k–369k) |
| 20 elements: `LSET @ #20 *40` | 112k (98.0k–204k) | 517k (356k–594k) |
| 10,000 visitors: `PFCOUNT @` | 124k (56.0k–127k) | 772k (610k–885k) |
| 10,000 visitors: `PFADD @ visitor:#1000000000` | 268k (144k–277k) | 632k (495k–722k) |
| 10,000 visitors: `PFADD @few visitor:#300` | 428k (160k–457k) | 430k (375k–597k) |

![Each family of commands](commands.svg)

Measured on 2027-01-10; 5 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 4 cores for pinned servers; Stripewell ae64b18b, the release's profile-guided build; Valkey 9.1.0.
