# 4007 Replies to fronts had no bound

Subject: clients. Kind: bug. State: current.

An owner queues a long reply for a front only while under 4 MiB is on its way to all of them.

**Found by** fronts8-6.

**How it showed.** 1,200 clients read parts of a value of 500 KB behind a link of 1 Gbit/s. An owner with `--memory 128MiB` took up to 630 MiB, and its other writes took seconds.

**Cause.** A batch's replies left the clients' budget when they were queued on the link, which has no bound, and deltas waited behind them.

|option|verdict|
|---|---|
|Decline the batch.|Its clients would go to the owner just when its link is full, which is what fronts are for.|
|Keep the replies in their connection until there is room.|They are charged then, but the budget would close connections at random.|
|**Drop the replies, and say that the batch has not run.**|Chosen. A read may run twice. The front asks again after half of its wait so far, with all equal reads in one batch, and redirects its client after 1.5 s.|

**Cost.** A full link costs the owner some reads whose replies it drops.

**Test.** `replies_to_fronts_do_not_pile_up_on_a_slow_link`.
