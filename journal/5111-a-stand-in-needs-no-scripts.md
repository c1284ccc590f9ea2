# 5111 The packages' order rested on the right to run scripts

Subject: clients. Kind: bug. State: current.

A node now takes the stand-in from any user who may write its key, and answers it with no Lua.

**Found by** packages10-1, packages10-4, and a lead of [4700](4700-what-the-fixes-of-0-4-0-leave-open.md).

**How it showed.** For a user without `EVAL`, a pop that was given up took the client's later job, and lost replies could swap two writes. With `--no-scripts`, a plain `RPUSH` got the stand-in's error, and never ran.

**Cause.** [The stand-in](4401-a-stand-in-settles-a-write.md) is a script.

**Fix.** The node knows that script's text. A gateway could already settle any ticket of a user who may write, so this gives no new power. Packages also take the error of an older node with `--no-scripts` for the stand-in's receipt, which it is.

The other way was for each package to find out that it cannot settle, and then send one write of a tag at a time. That is four copies of a rule, and cannot end a pop.

**Cost.** At nodes of 0.4.0, a user still needs `EVAL`.

**Test.** `a_stand_in_needs_no_scripts`, `a_stand_in_gives_no_other_right`, and `they_do_so_at_a_node_that_runs_no_scripts`, in `clients/packages/tests/scenes.py`.
