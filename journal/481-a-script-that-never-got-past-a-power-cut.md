# 481 A script that never got past a power cut

Subject: testing. Kind: bug. State: current.

A refusal shows the nodes that accept no connection.

**How it showed.** Three hosts of eight lost power, and a script ran `restore --lost --silent-nodes-are-stopped` until it should succeed. It never did. The refusal asked for the flag that had been given, and for a list without saying how to get one.

**Cause.** The flag covers a silent node only once a list has named it ([225](225-a-loss-beyond-its-list.md)), and the refusal showed one only if every holder was silent. That was to spare a paused node.

**Fix.** A paused process still accepts a connection, and a machine that is off does not. So the refusal also shows the list if no unlisted node accepts one, and a second run goes ahead. The other refusals name the commands that list a loss.

**Cost.** A script that gives the flag twice gives up a node that is only cut off, or whose whole machine is paused. So it does a paused process whose queue of connections is full, or that the script's own host cannot reach.
That is the operator's word. `--list ID` binds a script to one list.

**Test.** `nodes_that_have_lost_power_are_shown_for_a_second_run_but_not_beside_a_paused_one`.
