# 741 Everything stored has a version

Subject: formats. State: current.

Bytes whose checksum is right and which cannot be read are another build's, so a process says that and stops before it changes anything.

## The problem

An audit tried real programs against each other's files.

|what|what release 0.1.0 did|
|---|---|
|d1f111d's map|It called the map damaged, and advised removing it.|
|d1f111d's backup|It found "0 keys, in 0 checkpoints", since it skipped names that did not parse.|
|a build with another `LANE_FORMAT`|Ten hosts passed `safe-to-stop`, `status` said `protected`, and all 23,015 keys were refused.|

Reading the code showed three more. A node took an unreadable `map`, `tenancy` or `vote` for a missing one, and wrote over it.
It removed the lanes of a directory whose `identity` it did not know *before* it looked at their format. And `restore --skip-damaged` would have skipped a sound lane of another format.

## The rule

A version number does not help when someone forgets to raise it, as happened after d1f111d. The audit proposed a hash of the golden files in each record. That would make two compatible builds differ, and the release's files have no such hash.
But every record already has a checksum. If that is wrong, the record is damaged. If it is right and the bytes do not decode, another build wrote them. This needs no new field, and covers the past too.

## The choices

**`tenancy`** has its number at the end. The release reads whole words and ignores two more bytes, so it still reads the record, and keeps its guard against an older map.

**`vote`** is written in the oldest version that holds all of it. The prototype wrote the newest that the node spoke, which would have stopped a rollback, now that an unreadable record stops a node.

**`sightings`** only served the merge of two maps. It is removed, and the release runs without it.

**The members file** begins with a line that names its format.

**The format of lanes:**

|option|verdict|
|---|---|
|Read each superblock at the start|A parity lane has none, and an empty node has no lanes. One flipped bit would stop a node.|
|A marker in the state directory|A node with no directory, or an empty one, would still join.|
|A field of the node's profile|Chosen. The controller admits only its members' format, and the map that a node has saved serves as the directory's marker.|

**A backup's folder** has an empty object whose name gives the format of its objects and lanes. Every reader and every pruning lists it. A node's survey does so with one mark in sixteen, since each listing of a bucket is paid for.
The release's folders have none, and so that case is defined as its format.

**Names that do not parse** could all be refused, but a stray file would then block a restore in an emergency. They could all be warnings, but d1f111d's backup would then still look empty.
An object holds the hash of its own name, which tells the two apart. If the hash fits, some Stripewell wrote it under that name, and the backup is another build's. Otherwise it is named and ignored.

## What failed

To find unknown names in the logs, I first listed them in the survey directly. That lost the second listing by which the reader copes with a directory that is being written. I saw it on reading the reader, and no test had run on it. The reader now returns its listings.

## Tests

The audit's script was run again on real programs. With d1f111d's files, the controller, the nodes, `backup list`, `backup verify`, `export` and `restore` all name another build, and d1f111d then serves every key.
With a build whose `LANE_FORMAT` is 3, the runbook stops at the first host, and no key is out.

In the project, `released/saved_files.rs` has d1f111d's files and forged ones of a later build, and compares every byte after each refusal. The controller's `lane_formats.rs` covers admission and `safe-to-stop`.
