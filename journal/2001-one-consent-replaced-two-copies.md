# 2001 One consent replaced two copies

Subject: operating. Kind: bug. State: current.

`import --replace-copy` needs the masters' addresses if several have restarted.

**Found by** a tester of the operator's tools (a model), as steward-9.

**How it showed.** The refusal named one master, which was whole. The flag also replaced the copy of another, which was empty, and 99 of 300 keys were gone.

**Cause.** The flag covered every stopped shard, for as long as the command ran. It now holds once.

**Test.** `the_copies_of_several_restarted_masters_are_replaced_only_if_all_are_named`.
