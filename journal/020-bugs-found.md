# 020 Bugs that the fault tests found

Subject: testing. Kind: bug. State: current.

Each bug that the fault tests found, with its test.

**With `--confirm-reads`, a halted stripe answered no reads** (torture, seed 4, and the simulator). Three nodes were killed, both
parities of a stripe among them. Its living owners had every page, but waited for those parities to confirm each
read, for ever. Now a lease that was asked for after the read confirms it instead, which trusts no clock either.
Test: `nodes_that_confirm_every_read_still_serve_a_stripe_whose_parities_are_dead`.

**A restored store stranded nodes for good** (simulator). The store went back one version a millisecond after a change,
a second controller made the same change under another number, and three nodes of seven could never follow it. The two
timelines are now merged (`journal/012`). Tests: `timelines_that_altered_different_stripes_are_merged`,
`the_places_on_which_two_timelines_differ_are_rebuilt` and `three_timelines_are_merged_one_after_another`.

**A drained node left stripes without protection** (random faults on the controller alone). It was the only host that
could relieve some stand-ins, and was passed over; when it no longer was, each move to it was cancelled and begun again.
Test: `a_drained_node_is_used_again_rather_than_leave_stripes_unprotected`.

**On a busy machine, ten seconds of silence never ended** (torture, seeds 1, 8, 10 and 11). A stripe with m silent holders
waits 10 s before it spends its last slack. That wait began again whenever any other holder was 300 ms late with a
beat, so its keys stayed out: for over 60 s on two crowded cores. The wait now goes on through a lapse of under 2 s.
Test: `a_bystander_that_is_late_now_and_then_does_not_put_that_off_for_ever`.

**A plain drain could corrupt a lane** (an independent reading, then confirmed on real processes with 1 MiB values). The
pages of unsaved writes are folded into a new follower just ahead of the message that tells it the lane's length. If they
filled a frame and the follower ticked in between, it trimmed itself to a length of zero. Pages of zeros have a good
checksum, so a moved lane came out wrong unnoticed. 10,000 seeds had missed it, because frames were the one bound that
the simulator did not shrink. Now it does, and a follower trims only once it is whole. The baseline, `8b8ce71`, has this bug.
Test: `a_new_parity_that_ticks_between_its_first_folds_keeps_them`.

**Parities kept a dead owner's deltas until the next write** (simulator, 6 of its first 300 seeds). A new owner took its
parities to know the stable mark already, so an idle lane never told them. Test:
`parities_let_go_of_a_former_owners_deltas_though_the_new_one_never_writes`.

**A scrub never ended in a cluster with no parity left** (simulator). The round was the lowest among no nodes, taken as
zero. Test: `a_scrub_ends_though_no_parity_is_left`.

**The store flipped between two timelines for ever** (simulator). Each had a majority of its own members, since one had
admitted new nodes. The rival must now have more nodes as well. Test: `the_store_stays_with_the_larger_of_two_majorities`.

**A fork and one death lost a stripe** (simulator, 9 of 3,000 forks made on purpose). One timeline had replaced the dead
owner, the other had halted, and a halt forbade the merge. Allowing it when the replaced owner is dead left 2 seeds in
90,000, where that owner lived. Now the halted side's owners are the heirs, so none can still be reading when its heir starts.
Tests: `timelines_merge_though_one_has_halted_with_a_dead_owner` and `..._with_an_owner_of_its_own`.

**The slow scrub starved a slow rebuild** (simulator, 1 seed in 90,000). Owners answered parities' questions before they
folded, and the scrub never stops asking. With a repair rate below what it asks for, a new parity or a move never got
a page. Scrubs now get only what repair leaves over. Test: `the_slow_scrub_does_not_starve_a_slow_rebuild`.

**A scrub passed over a flipped bit** (simulator). Every key of a stripe expired just as the scrub began, so the parity
had no length and nothing to check. New keys came before it gave its pages back, flip and all. A scrub now covers the
pages held. Test: `a_scrub_covers_the_pages_that_a_parity_has_yet_to_give_back`.

**The checker could not judge expiry between clocks far apart** (torture on separate machines, `--clock-error 2500ms`). Each
expiry was an event as long as its window, so Porcupine tried every order of those that had been overtaken, and checked no
key in three minutes. An expiry could also be placed before the write that set it, which excused a key from ever expiring.
Now only a window's two ends are events. Tests: `clocks_that_are_far_apart_neither_excuse_a_key_nor_stall_the_search`, and
`ticks_agree_with_trying_every_moment_for_each_expiry` against the old rule.

**Slow scripts got a healthy node evicted** (an independent check). One client's pipeline of 400 legal scripts held its node
for 14 s, and a `MULTI` of 200 for 4.6 s. Requests now run in slices of 4 ms, and a `MULTI` has 200 ms. Tests:
`a_pipeline_of_slow_scripts_evicts_nobody` and `a_transaction_of_slow_scripts_is_rolled_back_and_evicts_nobody`.

**Slow transactions from a few clients still did** (an independent review of that fix). A turn had two slices, so two such
requests, and looking back could run one of them again. One a turn was still too many: an acknowledgement waits for the
turn under way and then for its own. Now a turn with no request follows each slow one, and `EXEC` never looks back.
Tests: `a_turn_with_no_request_follows_each_slow_one_and_clients_take_turns` and `watches_and_transactions_never_look_back`.

**A large `MSET` never succeeded** (an independent check, 2,000 values of 4 KiB). Each attempt claimed 64 KiB more room and
began again, and each tick gave it all back. Claims now double, and are kept while a request waits for them. Test:
`a_write_that_grows_its_lane_by_megabytes_succeeds`.

**A lost lane fitted on no node** (an independent check, with `--memory` filled through a few hash tags). Spare room was
summed over the pod, but a lane needs it on one node, so after two deaths keys stayed unreadable. Lanes now have a
longest length. With only k+m nodes left, some stripes of such a cluster can still find no room, and refuse writes.
Test: `a_cluster_filled_through_a_few_hash_tags_survives_two_deaths`.

**A stale read after `accept-loss`** (an independent check). An owner with no parity left had its reads confirmed by all of
no followers, so it went on answering when it was cut off and replaced. Now only a later lease confirms them. Test:
`a_cut_off_owner_with_no_parities_gives_no_stale_read_once_its_loss_is_accepted`.

**One request could take a node beyond `--memory`** (an independent check). A reply of 60 MiB, which was legal, took a node
bounded at 128 MiB to 141. What a request may handle is now a share of the node's memory.
Test: `a_small_node_allows_a_request_less_but_still_the_longest_value`.

**`accept-loss` gave up a living node's lane** (simulator, one seed in 100,000). It was the last node with lanes, and the
controller had not heard it for 2 s. With no other *holder* to ask, that counted as gone, though newer members reached it
and clients were reading from it. Now any member is a witness.
Test: `accepting_a_loss_spares_a_node_that_only_members_with_no_lanes_can_speak_for`.

**Overload evicted living nodes, and each eviction added to it** (separate machines). See `journal/030`.
Test: `congestion_costs_no_lane_and_halts_no_stripe`.

**A full cluster with k+m hosts left had stripes with no room** (an independent check). See `journal/032`.
Test: `a_cluster_filled_through_a_few_hash_tags_survives_two_deaths`, which now waits for full protection.

**A stripe that was stuck kept others from being rebuilt** (simulator, four seeds in 20,000, before the change landed). Once a
node's sweeps shared one window, the decodes of a halted stripe could fill it for good. A sweep that has had no answer for a tick now
gives up its places. Test: `a_stalled_rebuild_does_not_use_up_the_nodes_limit_on_decodes`.

**One long `MSET` could still get a healthy node evicted** (the independent check, through a slow relay with deep buffers). A sender
counted only its own writes to the socket as progress, so the end of a long frame, still draining through the buffers, looked like a
stall. No data was lost. The receiver now says at each tick that the frame is arriving.

**`accept-loss` gave up a node that had just come back** (simulator, one seed in 100,000). One controller had heard it return. Another,
which it had yet to call, still took it for silent, and carried out the order 20 ms later. A controller now gives such a node the usual
half second. Test: `a_node_that_another_controller_has_just_brought_back_is_not_given_up`.

**A node was evicted on the word of its own predecessor** (simulator, one seed in 100,000). Another process at a member's address counted as
proof of death, even one that had gone dark before the member began. So a reset connection in a node's first moments cost it its lanes. The
other must now have spoken later. Test: `a_process_that_spoke_from_its_address_earlier_is_no_proof_of_a_members_death`.

## A move that a halt caught

Torture failed twice in the same way. Three of a stripe's holders went away while one of its lanes was being moved, and a living owner's
keys then timed out although `status` did not list them. The lease of such an owner needs a quorum of the last confirmed epoch, in which
the moving place counts only with both its holders, and one of those is no longer a holder. The promises allowed the refusal, but not
the silence. Those requests are now refused at once, and `status` lists them as `stranded_slots`.

Torture had demanded that only the victims' slots be refused. It still does in a cluster at rest, and excuses stranded slots only while
lanes move. Keeping the move through the halt would probably serve most of those keys, and has not been tried.
