# 1003 Rows of the bits that differ

Subject: memory. State: open.

A leaf of a large set or sorted set stores only the bits in which its entries differ, which brings numbered ids under the promise.

A sorted set has each member in two trees. At 6+2 its lane may take 1.226 times the raw data, so a short name cannot be stored twice as it is.
Prefix compression gains nothing in a tree that is ordered by hash. So a leaf has a base and a mask for each column of bytes, and rows of one size that hold the bits under the masks. Rows are bisected in place.

The lane's bytes for each raw byte, after 15,000 members are added one by one and a third are removed:

| names | set | sorted set |
|---|---:|---:|
| 7 digits | 0.7 | 1.2 |
| `player:` and 9 digits | 0.4 | 0.9 |
| 17 digits with a shared prefix | 0.4 | 0.8 |
| 32 hexadecimal digits | 1.2 | 1.2 |
| 60 random letters | 1.1 | 1.1 |
| 16 hexadecimal digits | 1.1 | **1.35** |
| 12 random letters | 1.1 | **1.4** |
| 16 random bytes | 1.2 | **1.5** |

The last three sorted sets still pass the promise. Their names have few bits in common, and the tree by score needs a hash of 4 B and the score again.

The price is that a leaf has up to 192 entries instead of 64, so a change has a larger delta, and a read must unpack rows. A sorted set of names over 64 B keeps plain leaves by score for that reason.
A tree that 0.1.0 made keeps its plain leaves until the collection is made anew.

At about 100,000 members, one node's rate as a share of that of a Valkey with no replica was 0.39 for `ZADD`, 0.50 for `ZSCORE`, 0.55 for `ZRANK`, 0.24 for a `ZRANGE` of ten, 0.68 for `SADD` and 0.86 for `SISMEMBER`.
That is one run of a development build on a heavily loaded machine. It has not been compared with plain leaves.
