# 1964 A sealed layer is charged for its pages

Subject: memory. Kind: bug. State: open.

A layer that a broken return has left behind now takes only the room that its file has, so a node in a crash loop no longer fills its only spare.

**Found by** a developer (a model), as what was left of [781](781-an-heir-goes-on-with-its-lane.md).

**How it showed.** A node returned five times, and died each time before it had caught up. Its heir's tmpfs had room for several lanes, and the layers had hardly a page. Yet the place got no heir, and refused writes.

**Cause.** Each return seals the heir's layer, and the next heir begins another. A layer was charged its whole length, since it might go on as the heir. A sealed one never does.

**Fix.** Once its return is over, a sealed layer is charged without its file's holes. No page, message or map changes, and the bound on the files' real size still applies.

**What is left.** A layer keeps the pages that it has decoded, so a rebuild that was nearly done still takes a lane's room. A layer in private memory is charged in full, since nothing counts its resident pages.
To free the decoded pages would need a record of which were written, or a restarted parity would hand zeros to the returning holder. That is a new format of the files, and was not built.

**Cost.** None.

**Tests.** `a_node_that_keeps_crashing_as_it_returns_leaves_the_only_spare_its_room`. `known_bug_a_return_that_is_broken_off_can_leave_the_only_spare_no_room`, whose rebuild is half done, still fails.
