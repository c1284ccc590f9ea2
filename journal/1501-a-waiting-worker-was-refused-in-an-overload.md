# 1501 A waiting worker was refused in an overload

Subject: overload. Kind: bug. State: current.

After its first round, a gateway takes `OVERLOADED` for an empty poll.

**Found** by a tester of recorded histories (a model), as ledger-8. Of 40 workers that waited in `BRPOP` on two slots, up to 37 got `OVERLOADED` when others overloaded a node.

**Cause.** Such a wait is a series of polls, each of which is a new request to its node.

**Fix.** A refused poll has taken nothing, so the gateway goes on polling. A refusal in the first round is still passed on, as a node would refuse the command itself.

**Test.** `a_worker_that_waits_for_several_slots_gets_no_refusal_in_an_overload`, with a scripted node. Its first form overloaded a real one, which did not always refuse a poll.

**Cost.** While the node of its first key is overloaded, the worker can be given an element of a later key.
