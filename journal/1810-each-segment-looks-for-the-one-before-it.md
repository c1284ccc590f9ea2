# 1810 Each segment looks for the one before it

Subject: backups. Kind: bug. State: current.

`status` called a backup current for up to 35 s after its store was swapped for an older copy, and again once the node had filled that copy.

**Found by** a reader of the documents (a model), who noticed that [1001](1001-a-beacon-in-the-bucket.md) had turned a known issue into a weaker promise.

**Cause.** Between listings a node looked only for a checkpoint, which an older copy has. After a miss it took the other owners' checkpoints as proof of a shared store, and a copy has those too.

**Fix.** Each stored segment is followed by a look for the one before it, and a miss has the store listed at once. After a miss, the store counts as shared only once most owners have written a new mark there.

|option|verdict|
|---|---|
|`status` asks for a fresh check.|Each call would change the map and list the bucket from every owner. Monitors call it every few seconds.|
|Count the lag from the last check.|True, but a sound bucket would always be a minute or more "behind", which hides a real lag.|

**What is left.** Nothing tells a node of an exact copy, of a rival's objects, or of a change while nothing is written. Those need a listing, and any answer is older than the store, so no check can close the gap. `status` gives the age of the last one.

**Test.** `a_store_that_is_swapped_for_an_older_copy_is_noticed_with_the_next_write`.

**Cost.** One `HEAD` for each segment. By 1001's prices that is about $750 a month for 720 owners, or 6% more.
