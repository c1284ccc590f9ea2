# 106 What a client or another user could still do

Subject: security. State: current.

A killed client runs nothing, prefixes are found by hash, and files are private.

## Logging out

**Problem.** `CLIENT KILL`, or removing a user, lowers the connection's limit on a request to 16 KiB. If more than that of an inline request had been scanned, the next byte panicked the node. Done to three nodes of eight with no state directories, it lost 3,847 of 20,000 keys.

The parser now takes limits that fall. But the cause is that a killed client was still served: 256 are closed in a turn, and one that waited could even log in again. So it runs nothing more. Only a client with no user is looked up among the killed, and others pay nothing.

**Why the fuzzer missed it.** [044](044-a-fuzzer-of-hostile-requests.md) sent whole requests in one form, and no client's rights ever changed. Each seed now ends with clients that send both forms in fragments, while others kill them and their users change.
With the fix taken out, seven seeds of seven crash. The earlier attacks of each seed are as they were.

## Tracked prefixes

**Problem.** A key's subscribers were found by searching a tree backwards, once for each prefix that nearly matched. With 128 of the form `aaa...a0`, that is 45 µs a key, and reads did not pay for it. One `SUNION` held a node for 1.5 s, and had it replaced.

Charging alone would not do, since commits and expiries make the same search outside the meter. A trie has a node for each byte, or else code to split and join them. So beside the tree is a table of the prefixes' hashes, from a keyed hash that gives those of all a key's
prefixes in one pass. Reads are charged too. The same request now holds the node for 26 ms, which is its limit.

## Files

**Problem.** `object_store` makes files that anyone can read, so a backup in a directory made with `mkdir` was open to every user, and so was an import beside a private RDB file. A umask would be the whole process's. So the first folder of each name is made with mode 700.
That alone would lock the nodes out of what root stages for them, so the folder goes to the owner of its directory where that is allowed, and a directory with the set-group-id bit shares it with the group.

A node also accepted a state directory that another user had made under `/dev/shm`, and followed links in it. Opening each file with care would have to be remembered at every new file. Instead the directory and all above it must belong to this user or root, and be closed to others' writes, as OpenSSH asks.
A sticky directory above it will do. The user's own group is trusted, since many systems have a umask of 002.

## Scripts

Of 373,000 random comparisons with Redis, nine differed. `tonumber(text, base)` now saturates and wraps as `strtoul` does, and `redis.acl_check_cmd` exists. A range of names over unequal scores is undefined in Redis too, and the reference says so.
The compiler has a coverage-guided fuzz target, which also runs what compiles. Its first nine million inputs found nothing.
