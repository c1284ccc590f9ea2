# 1450 No lanes are given up unlisted

Subject: operating. Kind: bug. State: current.

If its controller knows of no list, `accept-loss --yes` or `restore --lost` now shows one and changes nothing.

**Found by** a tester of the fixes (a model), as mended-move-9.

**How it showed.** One controller was paused while the operator listed a loss. The loss then grew, and the command, with no `--list`, went to that controller. It gave up the longer list.

**Cause.** [1161](1161-a-restarted-controller-forgot-which-loss-had-been-listed.md) let a controller conclude that no list had been shown, if it had seen the loss begin. But a controller can miss a list in more ways than by a restart, and cannot detect them all.

|option|verdict|
|---|---|
|Count a stall like a restart.|It misses a controller that is cut off.|
|Have the command ask every controller, and refuse if one is silent.|The listing and the command may name different controllers, and controllers do not know each other.|
|Always require `--list`.|It is as safe, but breaks every script that lists first and parses no id.|
|**With no known list, agree to nothing.**|Built.|

That removed the record of what a controller had witnessed, and the rule by which an unlisted command vouched for nodes with closed ports.
A controller now answers with an empty list where it used to answer with none, so the command of 0.2.0 is refused too. The new command takes no list from a controller of 0.2.0 as an empty one.

One rule stays from [225](225-a-loss-beyond-its-list.md): beside a silent node whose port is open, the refused command shows no list. A script that merely tries again would otherwise give up a node that is only paused.

**Tests.** `a_controller_that_a_listing_did_not_reach_agrees_to_no_longer_list` and `a_loss_that_nobody_has_listed_is_only_listed_by_the_first_command`.

**Cost.** A script that gave lanes up in one step now needs two.
