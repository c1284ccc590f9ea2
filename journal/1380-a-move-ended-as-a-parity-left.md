# 1380 A move ended as a parity left

Subject: clients. Kind: bug. State: replaced by 1643.

A write can get `UNCERTAIN` in a planned restart, if one version of the map both ends its lane's move and replaces a stopping parity.

**Found** by the suite, in `thirty_restarts_double_no_increment`. Entry 810 left the cause untraced, and had the test allow it.

**How it showed.** A write got `UNCERTAIN` in a planned restart. With the test's excuse taken out, that happened in 2 runs of 75 on starved cores.

**The cause.** A build that logged every map showed it. One version both ended the move of a data lane, and handed a stopping parity's place to an heir. The former owner still had a write on its way. Such an owner waits for the parities that it had, and gave the write up after a second.

**What was tried.** A stopping node announces itself 30 ms before it hands over. A change had the controller end no move of a data lane, and give none back by choice, while a parity of its stripe was stopping.
A script for the simulator stopped a parity at each of 50 moments in a move, under writes. It passed without that change too, so the cause may need more than the logs show, such as a node that reads its map late. The change was not kept, and this is a known issue.
