# 4201 Lua freed the object of a method

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-2. 300,000 items of worth 1 added up to 299,958, and that was saved.

**Cause.** `GetMethod` popped its object, and held it only in Rust while an `__index` function ran. The collector marks from the stack.

**Fix.** The object stays on the stack until the method is known.

**The audit.** The collector runs only between instructions, so only a call back into Lua can free anything. These are all such calls.

|caller|what it needs afterwards|
|---|---|
|`index`, `assign`, arithmetic, negation, `tostring`|only the result|
|`concatenate`|the other operands, which are still on the stack|
|a comparison|nothing: `__lt` is tried only if no `__le` has been called|
|`pcall`, `xpcall`, `gsub`, `foreach`, `foreachi`|their own arguments, which stay on the stack|
|`sort`|its copy of the items, which it puts in a table on the stack|
|`GetMethod`|the object: the bug|

**Test.** `scripts_give_the_same_results_if_garbage_is_collected_before_every_instruction` runs a script for each row, the chosen scripts and 2,000 random ones beside Lua 5.1. In that mode the collector runs at every chance, and a debug build panics at any use of a freed table.
