# 306 Tests that failed by chance

Subject: testing. Kind: bug. State: current.

A starved node, an ignored signal, and a planted bug that was caught in other words.

**Crowds on a starved machine.** `a_pipeline_of_slow_scripts_replaces_nobody` and `cheap_requests_go_ahead_of_a_crowd_that_only_looks_cheap` failed now and then at a load average of over 700: the busy node was found silent, and replaced.
A turn is bounded in CPU time, and silence in real time, so a node with a twentieth of a core is silent for half a second in one turn. To replace it is right.
Made to share one core with 8 or 20 spinning processes, the node gave the same two failures in 4 of 4 runs, and the kernel's count of its wait for a core explained each.

These tests, and two like them, now read that count. A failed round is void only if some node was found silent, and each such node waited for 350 ms in 500: all of a silence but a heartbeat's interval and the longest turn.
Any other failure stands, and so do a wrong value in any round and eight void rounds. A node that was stopped for 1.2 s, and so was silent without waiting for a core, still failed both tests. No limit or load changed.

**An ignored `SIGHUP`.** Under `nohup`, `children_end_with_up_however_it_ends` started an `up` that inherited the ignored signal, and rightly went on running. The test now starts it with the default action.

**A planted bug that was caught in other words.** Without the cut, a torn stripe rebuilds garbage. `a_takeover_without_a_cut_is_caught` knew torture's words for that in a key that is rewritten, "not linearizable".
But the garbage can first be met in a key that is written only once, which torture calls "corrupt" or "missing". Those are wrong answers too, and now count. A stall or a failed start still does not.
