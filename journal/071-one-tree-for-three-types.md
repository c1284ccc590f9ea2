# 071 One tree for three types

Subject: clients. State: current.

One tree stores large hashes, sets and sorted sets.

**Problem.** A hash was one packed record. One `HSET` took 5 µs of CPU among 10 fields and 600 among 10,000, no hash could pass 1 MiB, and there were no sets
or sorted sets. The goals were that a change among a million members costs at most three times one among ten, that members of 100 B stay under 1.7x at 6+2,
and that deleting causes no pause.

6+2 takes 1.33x by itself, and the processes a few hundredths more. That leaves a lane about 20 bytes of overhead for a member of 100 B, holes included. It decided
most of what follows. Only the chosen design was built. The others were dropped on paper, and their bytes are estimates.

## Where the members are

| option | why not |
|---|---|
| Each member is a record in the lane's index, under its collection's number | Look-ups and compaction come free. But listing, sampling and deleting a collection need a second structure all the same, and a listing then reads one page for each member. |
| Each member is a block, and two trees point to it | About 30 B a member in a sorted set, and again a page for each member that is listed. |
| Nodes are records in the lane's index, under a number | Compaction and the survey come free. Each level costs a bucket and then a node, which doubles the decodes of a cold read. `SCAN` and `RANDOMKEY` would wade through nodes. |
| Nodes of a fixed size | A B-tree's nodes are 70% full, which alone is 40 B a member. |
| **Members lie in the leaves, and a node is a block of the size of its contents** | Chosen. |

The heap already moves records that change their size, and already wins the holes back. A node that is treated the same way wastes nothing when it is half
empty, so the tree needs no borrowing between neighbours: it splits, merges small neighbours, and drops empty nodes. The price is that an insertion usually
rewrites its whole leaf elsewhere. [072](072-the-price-of-a-large-collection.md) has the figures.

Compaction must find the one pointer to a block. A pointer to the parent would make each move of a branch rewrite all its children. A node that named its key
would make `RENAME` rewrite every node. So a node names an **anchor**, by a number, and its parent is found by searching for one of its keys. The anchor also gives a
deleted collection somewhere to hang while it is freed.

## A sorted set cannot store its names twice

It needs members by name and by score. With the names in both trees, members of 100 B took 2.21 times their size in the lane, before parity.

The first plan kept the names in the tree by score, and only a hash and a score in the other. That makes ranges fast. **It cannot do `ZSCAN`.** A cursor is 64 bits and must
survive changes of score, so it has to be a hash of the name. But a hash and a score lead only to a run of equal scores, which may be the whole set. Three repairs were
considered: numbers for the leaves, a unique prefix of each name, and names for long ties only. Each added a mechanism, and two of them doubled the memory for
tied names with a long common prefix.

So it is the other way round. The tree by name has every member of every type, which gives the three types one `get`, one scan and one sampler. The tree by weight
has a name of up to 24 bytes in full, and otherwise its hash, and fetches the name when it must order a tie or return a member. That took the lane to 1.21. A range of
long names pays a search for each member: ten by rank took 10.4 µs, against 1.3 µs with names of 16 B.

A hash of 32 bits is shared by about a hundred pairs among a million names. Such *twins* are never abbreviated, and a new twin spells the old one out. Random tests would hardly
ever meet one, so the model test has four triples that were found by search. It fails at once without the spelling out.

## What else it took

- **Random numbers repeat across a request's attempts.** `SPOP` in a lane that is being rebuilt would otherwise draw another absent leaf at each attempt. `RANDOMKEY` had its own
  fix for that, which is gone.
- **Names are limited to 64 KiB.** Tied names with a common prefix make a branch's keys as long as the names, and a branch must be able to hold three.
- A first version kept the list of deleted collections in a record of its own. A test of what an idle lane reads failed, and the list's head moved into the header.
