# 1689 A new process held a test's reset back

Subject: testing. Kind: bug. State: current.

A test now sends its reset by itself, since a close sends none while a starting process shares the socket.

**Found** by a developer (a model). `a_gateway_knows_a_repeat_of_a_write_whose_reply_has_crossed_its_timeout` failed once on a loaded machine: the repeat ran.

**Cause.** The test closes a socket on an unread reply, and counts on the reset. But other tests start processes from the same program, and each has a copy of every socket until its `exec`. The one failure was not traced. A script played the same steps 160 times in each of three ways:

|the script|repeats that ran|
|---|---|
|alone|0|
|beside three threads that start processes|8|
|the same, but it disconnects the socket before the close|0|

**Fix.** The test disconnects the socket, which sends the same reset whoever shares it. Its assertions are unchanged, and it still fails on a build from before [1343](1343-a-repeat-came-before-the-news-of-its-timeout.md).

**Cost.** None. An application that forks at that moment can hide its timeout in the same way.
