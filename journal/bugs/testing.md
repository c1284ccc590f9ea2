# Testing and measuring: bugs

<!-- generated -->

- [020 Bugs that the fault tests found](../020-bugs-found.md). Each bug that the fault tests found, with its test.
- [290 A test of the backup's lag that could not fail](../290-a-test-of-the-backups-lag-that-could-not-fail.md). The test judges calm by its own probes, and every calm moment counts.
- [306 Tests that failed by chance](../306-tests-that-failed-by-chance.md). A starved node, an ignored signal, and a planted bug that was caught in other words.
- [415 An audit that came before the scrub](../415-an-audit-that-came-before-the-scrub.md). The simulator took a bit that it had flipped for a torn stripe.
- [469 Suspicions that were never reproduced](../469-suspicions-that-were-never-reproduced.md). What is left of them, and three failures that were seen once.
- [481 A script that never got past a power cut](../481-a-script-that-never-got-past-a-power-cut.md). A refusal shows the nodes that accept no connection.
- [511 Lanes between two reports](../511-lanes-between-two-reports.md). Torture took them for overhead, so nodes now publish their peak.
- [514 A reply for the request before](../514-a-reply-for-the-request-before.md). The tests' client ignored an interrupted read.
- [520 A flip in unused bytes counted as a failure](../520-a-flip-in-unused-bytes-counted-as-a-failure.md). The simulator knows which lane a damaged file costs, if any.
- [561 Two copies of a lane were taken for one](../561-two-copies-of-a-lane-taken-for-one.md). The simulator's oracle follows each origin.
- [565 A cut before the node had served](../565-a-cut-before-the-node-had-served.md). A test failed by chance, and could pass by chance.
- [833 The seeds that failed after the vote](../833-the-seeds-that-failed-after-the-vote.md). Of the seeds that 712 left open, most were faults of the product and are fixed; two more were left for a separate judgement.
- [1050 Four failing seeds](../1050-four-failing-seeds.md). Of four seeds that failed in a sweep of about 10,000, three were wrong verdicts of the simulator, and one is a known bug by a second way.
- [1121 Seeds of the last sweeps](../1121-seeds-of-the-last-sweeps.md). The seeds that failed in the last sweeps were faults of the product, and most were in reshapes, whose seeds had been swept least.
- [1173 The page's test failed on the browser's own complaints](../1173-the-pages-test-failed-on-the-browsers-own-complaints.md). The test of the controller's page now ignores console lines whose source is a page of the browser itself.
- [1178 Five places where the documents disagreed](../1178-five-places-where-the-documents-disagreed.md). Five contradictions between the guides were mistakes of wording, and two of the corrections narrow a sentence of the promises.
- [1179 A property test that failed once in a few hundred runs](../1179-a-property-test-that-failed-once-in-a-few-hundred-runs.md). The check of arbitrary input demanded one reply for `EXEC`, though Redis and Stripewell both send more if the transaction subscribes to several channels.
- [1370 A test of quick failover passed by chance](../1370-a-test-of-quick-failover-passed-by-chance.md). `a_host_of_data_nodes_is_missed_by_their_parities` now has clients keep the leases renewed before the stop, and tries eight moments in place of one.
- [1410 Two seeds that nobody had read](../1410-two-seeds-that-nobody-had-read.md). One failing seed was a pipeline that lost its deadline, and the other is a controller that cannot tell a partition from deaths. *Open.*
- [1459 Unexplained results, tried again](../1459-unexplained-results-tried-again.md). A sweep of 22,000 seeds and four experiments on real processes found no lost key and no wrong value, and explain most of the earlier results that might have been one. *Open.*
- [1554 Nine more places where the documents disagreed](../1554-nine-more-contradictions.md). Two of nine contradictions between the documents were bugs, six were mistakes of wording, and one is an open bug.
- [1555 Five flaky tests](../1555-five-flaky-tests.md). Three of five flaky tests failed again on starved cores, and one of those is mended.
- [1689 A new process held a test's reset back](../1689-a-new-process-held-a-tests-reset-back.md). A test now sends its reset by itself, since a close sends none while a starting process shares the socket.
- [1690 Gaps before a subscription is answered](../1690-gaps-before-a-subscription-is-answered.md). Every gap that a subscriber saw in twenty recorded episodes was of a message from before its `SUBSCRIBE` was answered.
- [1733 A torture run whose failure is unexplained](../1733-a-torture-run-whose-failure-is-unexplained.md). Seed 550137 of torture failed after seven minutes, since a slot that `status` called lost was still served 30 s later.
- [1761 A held-up controller ends a move beside a handover](../1761-a-held-up-controller-ends-a-move-beside-a-handover.md). A second script shows the `UNCERTAIN` of a planned restart, by holding the controller up in place of the owner's messages.
- [1762 Four ways for one test to fail](../1762-four-ways-for-one-test-to-fail.md). The test of a nearly full cluster beside a paused parity node failed for reasons of its own set-up, and three of four are mended.
- [1930 A seed had lost the setting of events](../1930-a-seed-had-lost-the-setting-of-events.md). The simulator waited for an event that its cluster had rightly forgotten to announce, and now turns events on again.
- [1960 The oracle missed a return within one version](../1960-the-oracle-missed-a-return-within-one-version.md). Seed 99003702 lost no protection: the layer that it dropped was that of an heir which had provably saved nothing.
- [1967 Torture asked the nodes that it had cut off](../1967-torture-asked-the-nodes-that-it-had-cut-off.md). Torture's check of lost slots now takes its routes only from nodes that can hear of the new map.
- [2022 Writes that outlasted a slow rebuild](../2022-writes-that-outlasted-a-slow-rebuild.md). The tests of a nearly full cluster beside a returning parity node raced their own writes against a rebuild, and now hold that rebuild once it is half done.
- [2051 A damaged change added a stripe with no slots](../2051-a-damaged-change-added-a-stripe-with-no-slots.md). A change of the map that adds a serving stripe, and moves no slot, is now rejected as malformed.
- [4311 Five failing seeds of 0.4.0](../4311-five-seeds-of-0-4-0.md). Of five seeds that fail at b1045864, two showed new bugs, two a bug that has since been mended, and one a known issue.
- [4507 A test of timeouts failed by chance](../4507-a-test-of-timeouts-failed-by-chance.md). The test pushed over a connection that was older than its node's lanes, and ignored the `ASK` that it could get.
- [4520 A recorder was blamed for its damage](../4520-a-recorder-was-blamed-for-its-damage.md). The simulator's oracle no longer requires a node to keep a recording that the simulator itself has destroyed.
- [4601 A process for each real test](../4601-a-process-for-each-real-test.md). CI runs each test of real processes in a process of its own, so a close by one test is never delayed by another.
- [4602 A test of memory that judged speed](../4602-a-test-of-memory-that-judged-speed.md). `unread_replies_under_tls_stay_within_the_bound` no longer needs a node to answer 900 pipelines within 1.5 s.
- [4610 Tests that had lost their strictness](../4610-tests-that-had-lost-their-strictness.md). A review of every test changed since 0.4.0 found four that no longer showed all that they had.
- [4904 The record excused a subscription's first channels](../4904-the-record-excused-a-subscription-s-first-channels.md). The recorded check holds each channel to promise 9 from that channel's own answer on.
- [5153 A release's training met a front](../5153-the-training-met-a-front.md). **Found by** a study of 0.4.0's speed. `cargo xtask release` failed in three tries of three, with `MOVED`.
