# 4213 A step of a journal rewrote hundreds of megabytes

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-10 and core9-3. A script that added 200 short fields to a hash of values of 1 MB was refused. With 500 fields it was confirmed, and its journal could never be applied.

**Cause.** A batch counted its effects' own bytes. But to add a short item moves the long one that shares its leaf.

|option|verdict|
|---|---|
|Stop within a batch, and put the rest back in the journal.|It needs room, and a way to split each kind of effect.|
|Measure what each command has rewritten on the fork.|It takes a weight for each name, and the journal has another order.|
|**Weigh each effect as it is made.**|Chosen.|

**Fix.** A member counts for at least the mean of its collection, whose order is that of a hash. A splice of a list counts its two neighbours. A reshape's copies gain the same. If a script's only batch passes a limit of the commit all the same, it is made a journal.

**What is left.** A step has no hard bound. Names that are chosen to fall between a few long values, among very many short ones, still weigh too little. A journal that 0.4.0 has written keeps its batches.

**Tests.** `a_long_script_adds_short_items_beside_long_ones_in_short_steps` and `few_changes_that_are_too_much_for_the_commit_go_by_a_journal`.
