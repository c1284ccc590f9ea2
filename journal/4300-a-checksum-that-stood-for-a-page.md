# 4300 A checksum that stood for a page

Subject: files. Kind: bug. State: current.

A restarted layer finds its changed pages by their bytes, since two versions of a page can have one checksum.

**Found by** zones8-2. A recorder or a parity's heir was restarted, and the absent holder came back. A value then had a page of an older write in its midst, under a valid checksum.

**Cause.** The set of changed pages is not in the files. A restart took a page for unchanged if the difference of its checksums was zero, which is so for one changed page in 2^32. The end of an unfinished lane was found in the same way, so a last page could be cut off too.

**Fix.** Both now look at the bytes as well, and read no hole. That alone would have been wrong: a fill does not save the bytes of pages that were zeros, so a kill in its midst left bytes that only the checksum told from a difference.

|way to know a torn fill|verdict|
|---|---|
|Save those zeros in the undo file.|It copies every page of every fill once more.|
|Go by the checksum in the fill's next span only.|That leaves the bug in 64 pages, which are the whole of a small lane.|
|**Read it from the undo file.** A fill saves its span's checksums, and the bytes of only the changed pages.|Built. It costs a running node nothing, and works on the files of 0.4.0. `DormantLane::resume` no longer clears anything.|

One history remains. A node of 0.4.0 is killed in a fill, and restarted as 0.4.0, which leaves those bytes. It is then upgraded, and the former holder takes the layer in before the heir has resumed. Up to 64 pages of that parity are then damaged until its next scrub. Their checksums show it, so no answer is wrong.

**Cost.** A restart reads those pages of its layers that have room and a checksum of zero.

**Tests.** `a_restarted_layer_gives_a_changed_page_whose_checksum_has_not_changed`. `an_heir_that_is_killed_at_any_store_still_has_all_that_its_predecessor_missed` covers the torn fill.

## Where else a hash stands for a thing

This comes from a search of the crates for hashes and checksums, and from reading their comparisons.

|place|bits|a collision would|verdict|
|---|---|---|---|
|A page's checksum, the hashes of frames, logs and undo records, and the digest of a lane's checksums|32|let damage pass|They detect a fault, and never compare two sound things.|
|The index, large collections, expiry|8 to 32|nothing|The names are compared next.|
|Shared reads at gateways and fronts|64|nothing|The requests are compared next.|
|Watches, locks, tracked keys|64, keyed|break a watch, delay a write or send an invalidation needlessly|Safe.|
|The client of a receipt|64, keyed|give one client another's receipt, if their numbers are equal too|No user can aim at it.|
|Repeated writes, challenges, runaway scripts|64, no key|refuse a write with `UNCERTAIN`, take a connection for recent, or refuse a script|Too rare by chance. A user could make two of its own requests collide.|
|A blocked reader's place after a stop|64, no key|give a reader the ids of another|The same.|
|A lease's shared epochs|64|let a grant count in another epoch|No client chooses the input.|
|The caches of a rack's reserve and of settled pods|64, weak|keep an old limit until the next change, or put a move off|No data depends on them.|
|The id of a list of losses|40|let an operator accept a list that has changed|One chance in 2^40.|
|Scripts, and a stamp of `go-back`|160|run another script, or miss a write|SHA-1, as in Redis.|
|Keys in several RDB files|128|refuse the import|Safe.|
