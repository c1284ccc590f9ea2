# 505 A page that changed during a read

Subject: protocol. Kind: bug. State: current.

A read verifies its pages again before it is answered.

**How it showed.** In a reading of [332](332-old-files-under-a-living-node.md), and then in the simulator. Old pages were copied under a node while a script was reading, and it answered with the old value.
A bit that flipped then, or while the node was paused in the middle of any read, would have been served too.

**Cause.** A read verified each page at its first touch, and copied from it later. Only a write [verified its pages again](222-a-flip-in-a-transaction-was-sealed-in.md).

**Fix.** A read that verifies its pages does so once more when its reply is complete, also if it has looked back or runs at a floor. If one fails, the reply is dropped, and the read runs again once the page is decoded.

**Cost.** Such a read hashes each of its pages twice. On a busy machine, `GET`s of 300 B that are pipelined 64 deep took their node 1.2 to 1.6 µs of CPU each, where they had taken 1.0 to 1.4, in four runs of each.
That is about a fifth more, and is not in the figures of [370](370-what-the-fixes-cost.md). With `--no-verify-reads` there is only one more branch.

**What is left.** A page that is changed and then changed back, both within one read, passes. Only a private copy of every page that is read would show that.
And a change can [stop the node](531-a-flip-in-a-read-can-stop-its-node.md) before the read ends.

**Tests.** `old_pages_that_are_put_back_in_the_middle_of_a_read_give_no_old_value`, `old_pages_that_are_put_back_in_the_middle_of_a_look_back_give_no_old_value`.
