# 714 Empty nodes refused an earlier version

Subject: map. Kind: bug. State: replaced by 831.

A process that has never had a map keeps its votes on every version, so that the last resort still works after a set-back.

**How it showed.** About three seeds in 10,000 ended with "the store keeps an old map" or "lacks the map". Every node ran, most of them restarted empty, and the map never changed again.

**Cause.** The empty nodes had been asked about the successor of a version that no node had received. The store then lost that version, and the controller was restarted.
A node remembered one vote, and refused every earlier version. The last resort needs an answer from every member's socket, so it could never win. Only another restart of those nodes, with no state directory, would have helped.

**Options.** Such a node could simply forget its later vote. But `accept-loss` makes an empty node a whole holder, and so a voter, before it has any map, and it must then keep its promises.
It could be sent the map with the proposal, but a node that has yet to join is sent none. So it keeps all its votes in memory, for up to 16 versions, until it has a map. A restarted process has only its saved vote, and refuses earlier versions as before. That is left as a known issue: one seed in some 20,000 meets it.

**Tests.** `empty_nodes_that_have_voted_on_a_forgotten_version_still_vote_on_the_one_before`, `only_a_process_that_has_forgotten_no_vote_answers_about_an_earlier_version`.
