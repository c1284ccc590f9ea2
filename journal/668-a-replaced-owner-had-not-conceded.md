# 668 A replaced owner had not conceded

Subject: map. Kind: bug. State: current.

An owner's layer must report too.

**How it showed.** At 2+2 the store lost one side's change, and then the map in which the other side had won its vote. One owner had that map, saved a write, and died.
A controller replaced it, [conceded](641-a-side-that-concedes.md), and merged as if that side had never run. **The write was lost.**

**Cause.** A side yielded once its present holders had reported the concession. The owner that knew better was by then only a layer.

**Fix.** Every node that the two maps list with pages of a data place must have reported the concession, or follow the other side. Only that side's own heirs are exempt.

**Cost.** Only with k under m+2. A dead owner that has been replaced now keeps its side from yielding by a concession, like [one that has not](667-a-dead-holder-cannot-concede.md). Keys are then refused.
Of 1,800 random forks, three more ended so, and two fewer for the sake of a dead parity.

At first an owner that was restarted on its pages blocked the merge too, since the other side's map had them under its old id. Any process that has those pages may now report for them.
That trusts it to have its predecessor's last map. One that was started on an old copy of the directory may not, though no write was lost in 330 restarts on intact, old and empty directories.

**Tests.** `a_merge_undoes_no_write_of_an_owner_that_was_replaced_before_its_side_conceded`, `a_narrow_fork_is_merged_though_an_owner_on_the_stores_side_was_restarted_with_its_lanes`.
