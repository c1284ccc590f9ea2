# 4311 Five failing seeds of 0.4.0

Subject: testing. Kind: bug. State: current.

Of five seeds that fail at b1045864, two showed new bugs, two a bug that has since been mended, and one a known issue.

|seed|verdict|cause|now|
|---|---|---|---|
|808003972|A stripe stays halted.|It was called unverified, since three of its places were on nodes that had lost their memory. But those were two nodes: one place had a stand-in beside another lane, and its layer was sound. The promise counts nodes.|Such a stand-in does not count while its layers are kept. It could not have become a holder in any forgotten version. Test: `a_place_is_forgotten_if_its_forgotten_nodes_could_have_served_it_alone`.|
|808003923|A stripe stays degraded beside a spare.|The spare kept three dormant lanes of halted stripes, and was 1 KB short. Their logs were charged to the lanes' room, where a held lane's log is a buffer. In the simulator a log is as large as its lane.|A lane takes the same room, held or dormant. Test: `a_dormant_lanes_log_takes_none_of_the_lanes_room`.|
|1000808000460, 1000808000561|A write waits for over a second.|A reshape in a full cluster kept its sources closed while a target waited 2 s for room.|That is [3604](3604-a-closed-batch-that-lacked-room.md), by the log of the first and the state of the second.|
|1000808001245|A sick host slows writes.|The host is sick only while it has lanes. It was released 5.6 s into its probation, and the last 0.6 s of the audit saw its relapse.|Open, as `known_bug_the_trial_of_a_host_that_is_sick_only_under_load_slows_the_others_again`.|

Any change alters a seed's run, so none of the five has been seen to pass with its fix.
