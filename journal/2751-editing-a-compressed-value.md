# 2751 Editing a compressed value

Subject: speed. State: current.

A write to one field edits the compressed bytes of its hash, and a counter is overwritten where it lies. No value is kept expanded, and the stored format is the same.

**Problem.** `HINCRBY` on an inventory reached 0.2 of Valkey's requests per CPU second. Each call expanded the hash twice and compressed all of it again. With compression off, it reached 0.39 on the same machine.

## The options

|option|for|against|
|---|---|---|
|Keep often written values expanded|The speed of no compression, for `HSET` too.|An expanded value takes room at its parities as well, which a burst may need before it is compressed again. So no write that fitted before is safe from `OOM`. The header has no room to count such values. A player who writes twice a minute pays for two moves more.|
|Put changed fields behind the compressed bytes|Constant time for a counter.|A new format, and no help for `HSET` of many fields.|
|Compress each few fields apart|Time follows the part.|A new format, and worse compression.|
|**Edit the tokens**|No state, no new format, and it gains from the first write.|Time still follows the value's length, but for counters.|

Only the last was built. Turning compression off stands in for the first in the figures.

## What was built, step by step

1. **An edit keeps every token that is still true**, corrects distances, and searches only the gaps. A script's calls share one expansion.
   In builds without link-time optimisation, that took `HINCRBY` from 0.18 to 0.25, the script from 0.31 to 0.35 and `MULTI` from 0.21 to 0.26. `HSET` stayed at 0.18.
   I had guessed 25 instructions a token. Expanding and walking each took about 100, so 17,500 of a `HINCRBY`'s 36,200 were still the codec's.
2. **A counter is sealed.** It is stored as a plain run that no match copies from, marked by an empty run before it, which earlier decoders pass over. A change of the same length then overwrites those bytes and walks no later token.
   **A collection is expanded only as far as the wanted member**, for reads too. So a counter at the end of a hash still costs a whole expansion.
   `cargo xtask counts` writes each key about once in a case, and so mostly counts the sealing. A key's first `HINCRBY` takes 10,000 instructions more than in step 1, since a fifth of the seals bring a fresh compression. The second pass takes 31,200 for 36,200.
3. **A script no longer copies the table of globals**, and reuses the buffer for a call's words. That took its allocations from 34 to 18. With step 2, its instructions fell from 89,200 to 65,900.

**What failed.** A short way through the decoder for the commonest tokens, with no branch on where a match lies, and hexadecimal runs unpacked in vectors, together left a `GET` of JSON at 11,400 instructions, as before. Their effect on time was not measured.
`HSET` of an item takes 48,700 instructions, of which over 22,000 are the codec's. The next step is one pass that expands and edits at once.

## Where it stands

Requests per CPU second over Valkey 9.1's, with the parities' CPU. One owner at 6+2 has 25,000 hashes, each of two counters and then 18 hexadecimal items, and requests come 16 deep.
These are plain builds with thin link-time optimisation, in seven alternating rounds. The machine was so busy that a ratio may be off by a quarter, and the quartiles show only part of that.

|load|step 1|all three steps|no compression|goal|
|---|---|---|---|---|
|`HINCRBY`|0.39|**0.52** (0.45–0.52)|0.60|0.6|
|`HSET` of an item|0.23|**0.26** (0.22–0.28)|0.32|0.6|
|a script of three calls|0.59|**0.63** (0.54–0.64)|0.84|0.8|
|`MULTI` of both writes|0.41 (0.24–0.43)|**0.32** (0.31–0.35)|0.47||

No goal is met. Keeping values expanded would at best give the fourth column, so `HSET` is held back by the common path of a write: its record changes size, and moves.
Neither the profile-guided build nor a large node has been measured.

## Memory

Edits waste bytes, and no record counts them. So each edit gives way to a fresh compression with odds of 16 times the share that it seems to waste.
A collection that shrinks by up to a sixteenth also keeps its record's size, with spare marks of removal as padding, so that the next growth need not move it. That was not measured by itself.
After 200 writes to each, inventories took 4.2% more than freshly compressed, and 0.41 of their raw size.

A record is never larger than the plain value would be. An edit that would grow a record in a lane with no room gives way to a fresh compression, so it is refused only where a rewrite would be.
But the 4% are taken from the cluster's capacity until their keys are rewritten.

## Checks

Property tests edit arbitrary values, and overwrite every sealed byte after each edit. A debug build, and so the simulator, expands each edit again and compares. Of 300 seeds, 65 edit a value, but only two overwrite a counter.
By hand, on four nodes with state directories, release 0.3.0 and this build took turns at 16,000 writes and reads, and each read all that the other had written.
