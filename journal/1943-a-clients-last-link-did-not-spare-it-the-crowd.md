# 1943 A client's last link did not spare it the crowd

Subject: overload. Kind: bug. State: open.

To give a client the spare link that it had used last did not get its cheap scripts past a costly crowd, and was left out.

**Found** by a tester of gateways and clients (a model), as doors-7. [1686](1686-a-cheap-script-was-taken-for-one-of-a-crowd.md) reserved a link for each client, which filled a node's connections.

**The attempt.** Each spare link remembered its last user, who got it back if nobody had taken it meanwhile. That opens no more links than before. 900 clients each ran one costly script at a time, beside a bystander with `return 1`. Both builds ran alternately for 17 s, on four cores that had other load.

|in three runs each|the script's median|refused|refused of a bystander's `INCR`|
|---|---|---|---|
|before|0.38, 0.29, 0.40 s|56 of 84|57 of 123|
|with the attempt|0.38, 0.42, 0.51 s|57 of 74|61 of 112|

**Why it failed**, by reasoning. A member of the crowd that finds its link gone takes any other, and the bystander's is the one that is idle. The `INCR` stays on a shared link in either case.

**What to try next.** The node must keep both its prediction and its charge in the fair queue by the client that `STAMP` names.

**Test.** `known_bug_clients_that_are_sent_off_a_shared_link_swap_their_own_links`.
