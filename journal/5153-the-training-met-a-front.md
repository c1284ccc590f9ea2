# 5153 A release's training met a front

Subject: testing. Kind: bug. State: current.

**Found by** a study of 0.4.0's speed. `cargo xtask release` failed in three tries of three, with `MOVED`.

**Cause.** One load of the training has four keys, so they got fronts, and its client follows no redirection. Nothing but a release ran the training.

**Fix.** The training's nodes have no fronts. CI puts the plain release build through the same training, as its last step.
