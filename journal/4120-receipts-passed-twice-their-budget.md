# 4120 Receipts passed twice their budget

Subject: memory. Kind: bug. State: current.

Lanes that filled one after another took a whole, a half, a third and so on.

**Found** by stress8-5: 15.3 MiB, of a budget of 4 MiB.

**Cause.** The budget was divided among the lanes that had a table.

**Fix.** It is divided among the node's data lanes.

**Cost.** A lane that grows hot while another has the whole budget gets less, until that other's receipts have aged.

**Test.** `lanes_that_fill_one_after_another_stay_within_twice_the_budget`.
