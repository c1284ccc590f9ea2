# 1991 A cancel called replaced slots kept

Subject: backups. Kind: bug. State: current.

`restore --cancel` names every slot that was replaced, and those of which it cannot know.

**Found by** a tester of the operator's tools (a model), as steward-8. The case of a death was a known issue.

|how it showed|cause|fix|
|---|---|---|
|In 4 of 12 cancels with no fault, every key had been replaced, and no slot was named.|The restore ended between the command's look and its request, and the controller dropped a finished job's record.|A cancel takes that record over too.|
|In 11 of 14 beside a planned stop, and 6 of 21 beside a drain, some were not named.|Only the owner that wrote a lane's last step knows of it.|The map records the closed lanes that change owner, and the command calls them doubtful.|
|The list ended after 24 ranges.|It was shortened for the screen.|It is printed whole.|

A mark in the lane would tell an heir too, but needs a new format of lanes. A lane that can save nothing is doubtful as well, since it may have retracted its last step. At cluster version 2, every reopened lane is.

**Tests.** `a_cancel_that_comes_just_after_the_last_lane_has_opened_learns_that_all_were_replaced`, `no_lane_is_called_kept_that_a_cancelled_restore_had_replaced_before_its_owner_died`.
