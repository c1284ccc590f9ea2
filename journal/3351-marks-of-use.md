# 3351 Marks of use, and a survey of keys

Subject: operating. State: current.

An operator could not find the keys that nobody uses, nor the prefix that fills the memory. A node now keeps three bytes' worth of marks for each use in one table outside its lanes, and samples its keys in the background.

## The problem

Redis keeps 24 bits of time in each object. Here a change to a record is a delta to two parities, so a read would cost as much as a write. The time has to live outside the lane, in a table that only the key's hash can address, and it is lost with its owner.

It is always on, or `OBJECT IDLETIME` would be useless when it is first wanted. So it must cost next to nothing in instructions, cache misses and memory. Eviction needs the same table.

## The options

These were worked out on paper, and only the last was built.

|table|bytes for each key|a use costs|what goes wrong|
|---|---|---|---|
|buckets of 8 hashes and 8 times|11 to 16|a load that misses, a search and a choice of victim|Deleted keys push out the live, idle ones. A doubling has to copy each entry to both halves.|
|the same, with 20 bits of hash and 12 of time|6|the same|12 bits cannot hold both a tenth of a second and a month.|
|one time for each hash, with no check|2 to 4|one store|At one cell for each key, 63% of keys share theirs.|
|three one-byte cells in one line, each with the number of a period (kept)|any|three stores, with no load|A key looks recent if all three of its cells have been written for others.|

The last is a Bloom filter whose bits are times. It errs only one way, at any size, and can be split or folded a segment at a time. The chance that the idlest key looks younger is (1 - e^(-3n/m))^3 for n keys in m cells: 3% at eight cells for each key, 15% at four, and 86% at one. The table takes eight where that is within a 256th of the records, and at least 1 MiB.

One byte is enough for a time because periods are merged as they age, always where that shortens idle times by the smallest share. About 200 periods then span a day in steps of 7%. A sweep of 64 KiB in each tick frees their numbers.

An heir has no marks, and a lane that returns has old ones. So each lane notes since when its clients have come here, and no idle time is longer. That note is in the free map, which already ends whenever a lane's bytes are replaced.

A key is marked by the node, from the look-ups that a transaction has recorded anyway. So scripts and commands with many keys hash nothing again. The price is that `EXISTS` in a script counts as a use.

## The survey

Each tick reads about 60 keys, from two lanes. The index is in the order of a keyed hash, so any run of buckets is a random sample, and a key stands for its lane's keys over the keys read. A pass over all keys would take hours at the same cost, and a report would be that old.
On 27,000 keys under three prefixes, each size was within 1%. A few huge keys among millions are missed, which the row for all keys shows.

## The cost

Instructions at the owner, from `counts --only strings` with no LTO. They include the survey and the sweep, which go by time and not by requests.

|request|before|after|
|---|---|---|
|`GET`, 1 deep|9,736|9,926|
|`GET`, 16 deep|6,463|6,608|
|`SET EX`, 1 deep|44,157|44,411|
|`SET EX`, 16 deep|29,945|30,168|

The line of marks is prefetched with the key's bucket. Its miss was not timed on a quiet machine.
