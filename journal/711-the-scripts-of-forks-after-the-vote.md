# 711 The scripts of forks, after the vote

Subject: testing. State: current.

Each history that once forked the map is still played, at the nearest allowed code, and must now show that no fork happens.

## The problem

With the prototype of the vote, 48 of the simulator's scripts failed, and it deleted five more. Most waited for a fork that never came. Others still passed, but at 2+2, 2+3 or 3+3, which are now refused.
To delete them all would have thrown away the best list that there is of histories which break such a design.

## How they were moved

- 2+2 became 3+2, and 2+3 and 3+3 became 4+3, usually with as many spare hosts as before. Scripts that are not listed below changed only in that, and in their file.
- A script that hid a change from most nodes now lets it win its vote first, and hides the *map*. Two scripts of restores had still passed without that, but only because their change waited until everyone could hear it.
- Spares have no votes. So where one node decided between two sides, the cluster has a stripe for each host.
- Most splits are judged more strictly than before. They asked the two owners that the script knew. Now every node is sent a write and then a read during the split: at most one may save, and none may show an older value.
  The cluster must then be protected again with the last saved value, and the clients' history be linearizable. [The oracle of forks](712-the-simulator-attacks-the-vote.md) watches every turn.

A first design, of nine voters chosen among all hosts, failed three of the moved scripts: two stripes with only m failures waited for dead spares, and a refused `accept-loss` changed the map.
With votes by place, three older scripts found that a returning holder could bring the quorum back without the halt being recorded, and that a controller with no store kept calling keys refused. The product was fixed each time.

## Scripts that have kept their names

|script|what changed|
|---|---|
|`a_controller_with_half_the_nodes_and_no_store_does_not_judge_by_its_old_map`|The other side has k holders of 4+3.|
|`a_controller_with_no_store_calls_no_keys_refused_that_restarted_holders_may_serve`|The other side has k holders, which is now what lets it act.|
|`a_controller_with_no_store_does_not_take_nodes_without_lanes_for_a_majority`|The other side has k holders, which is now what lets it act.|
|`a_controller_with_no_store_reckons_with_holders_that_restart_on_the_other_side`|The other side has k holders, which is now what lets it act.|
|`a_controller_with_no_store_reckons_with_nodes_that_join_the_other_side`|The other side has k holders, which is now what lets it act.|
|`a_controller_with_no_store_reckons_with_spares_that_its_map_calls_silent`|The other side has k holders, which is now what lets it act.|
|`a_controller_with_no_store_reckons_with_the_target_of_a_move`|The other side has k holders, which is now what lets it act.|
|`refused_slots_that_are_not_named_are_caught`|The dead come back empty, so that the halt is recorded.|
|`a_node_that_is_restarted_does_not_vote_on_both_sides`|It is restarted both empty and on its lanes.|
|`nodes_that_return_with_needless_lanes_do_not_make_the_lesser_side_the_greater`|The lesser side must not change the map.|
|`status_names_keys_that_a_cut_link_stops_while_a_vote_and_the_store_are_awaited`|The vote that is awaited is the new one.|
|`status_names_keys_that_a_death_stops_while_a_vote_and_the_store_are_awaited`|The vote that is awaited is the new one.|
|`a_scrub_ends_though_no_parity_is_left`|At 3+2 a quorum is left.|
|`a_write_is_not_acknowledged_on_the_strength_of_an_epoch_that_few_holders_know`|The map is hidden after its vote.|
|`accepting_a_loss_gives_up_no_owner_that_is_back_for_its_stand_in`|`status` tells of the halt, in place of the map.|
|`an_owner_with_fewer_than_m_living_peers_refuses_reads`|It is judged both before and after the halt is recorded.|
|`status_names_the_slots_of_a_lane_whose_move_a_halt_has_caught`|The product now tells of a halt that it cannot record.|
|`nodes_that_have_lost_their_records_take_no_predecessor_for_a_successor`|The holders must now make no rival map.|
|`nodes_that_are_back_before_the_map_can_say_so_are_not_called_unheard`, `nodes_that_are_back_from_a_seeming_death_are_not_called_away`|They run at 6+2, where three absent holders leave a quorum to record the halt.|

## Scripts that were renamed, merged or deleted

|old script|now|why|
|---|---|---|
|`living_holders_tell_which_side_of_a_fork_the_dead_have_run_on`|`two_holders_may_die_after_they_have_followed_the_second_controller`|The second controller must finish the first one's change.|
|`a_halted_side_of_a_fork_whose_holders_never_saw_the_dead_yields`|`two_holders_may_die_before_they_have_heard_the_second_controller`|The second controller has no quorum until the split heals.|
|`restarted_holders_still_tell_which_side_of_a_fork_the_dead_have_run_on`|`two_holders_may_end_and_all_others_be_restarted`|The same history.|
|`a_fork_that_nobody_can_decide_waits_for_the_absent_however_long`|`nothing_is_offered_as_lost_while_the_two_are_away_and_they_may_return_late`|There is nothing to wait for.|
|`a_fork_that_nobody_can_decide_ends_when_the_absent_are_given_up`|`nothing_is_offered_as_lost_while_the_two_are_away_and_they_may_return_late`|There is nothing to give up.|
|`a_request_ends_the_wait_of_a_fork_only_with_all_its_lanes_listed_and_is_then_not_refused`|`a_request_ends_the_wait_for_voters_only_with_all_lost_lanes_listed_and_is_then_not_refused`|The only wait left is for a quorum.|
|`only_a_successor_on_its_own_socket_proves_that_a_node_which_a_fork_waits_for_has_ended`|`only_a_successor_on_its_own_socket_proves_that_a_missing_voter_has_ended`|Likewise.|
|`known_bug_a_fork_stays_undecided_if_two_holders_die_unseen_and_the_others_restart`|`two_holders_may_end_unheard_and_all_others_be_restarted`|Fixed. It is played in all six layouts.|
|`the_lesser_side_of_a_rejecting_firewall_saves_nothing_under_a_narrow_code`|`the_lesser_side_of_a_rejecting_firewall_saves_nothing`|The lesser side must not even change the map.|
|`a_drained_node_on_the_greater_side_counts_against_the_lesser`|`a_drained_node_changes_neither_sides_part`|The drained node is tried on each side.|
|`only_one_half_runs_a_narrow_code_though_no_controller_sees_the_store_go_back`|`neither_half_changes_the_map_though_no_controller_sees_the_store_go_back`|An even split now stops the map. Nothing is lost, and it heals.|
|`a_merge_does_not_undo_a_change_that_may_have_been_settled`|`a_change_that_has_won_is_finished_by_the_other_side`|The same history.|
|`a_narrow_merge_waits_for_the_holders_that_are_about_to_call`|`a_split_heals_whichever_node_calls_first`|The same history.|
|`half_of_the_nodes_take_a_narrow_stripe_over`|`a_stripe_is_repaired_though_half_of_the_nodes_or_more_die_at_once`|The same history.|
|`known_bug_a_narrow_stripe_waits_if_more_than_half_of_the_nodes_die_at_once`|`a_stripe_is_repaired_though_half_of_the_nodes_or_more_die_at_once`|Fixed.|
|`known_bug_nodes_that_are_restarted_while_the_store_is_slow_do_not_end_a_narrow_stripes_wait`|`a_stripe_is_repaired_though_most_nodes_die_or_are_restarted_while_the_store_is_slow`|Fixed.|
|`a_drain_ends_the_wait_that_doubted_nodes_cannot`|`a_stripe_is_repaired_though_most_nodes_die_or_are_restarted_while_the_store_is_slow`|There is no wait for a drain to end.|
|`fewer_than_half_do_once_a_node_is_restarted_or_drained`|`the_map_stands_while_most_voters_are_down_and_moves_on_once_they_are_restarted`|Spares have no votes, so it takes many stripes to lose a quorum. `accept-loss` has the part of the drain.|
|`every_narrow_stripe_is_merged_once_an_uneven_partition_heals`|`every_stripe_is_protected_again_once_an_uneven_partition_heals`|The same history.|
|`status_warns_while_the_votes_of_departed_nodes_could_stop_a_stripe`|`spares_that_have_died_have_no_vote_on_later_failures`|The danger that it warned of is gone, which the script shows.|
|`a_map_that_lists_no_real_place_as_unsettled_is_refused`|deleted|The field is gone from the map.|
|`a_node_that_a_merge_lists_again_reaches_its_peers`|`the_nodes_of_the_lesser_side_reach_their_peers_again_after_a_long_split`|The same history, with a longer split.|
|`a_node_of_a_wide_code_that_a_merge_lists_again_keeps_its_pages_under_a_new_id`|`lanes_that_were_rebuilt_under_maps_that_the_store_forgets_are_kept`|No side drops the heir now, so it needs no new id.|
|`a_merge_undoes_no_settled_change_of_one_parity_of_a_narrow_stripe`|`a_change_that_has_won_in_a_silent_split_is_kept`|21 variants, all played to the end. The 42 could each return early.|
|`a_merge_passes_for_no_vote_in_the_next_merge_of_a_narrow_fork`|`a_change_that_has_won_is_kept_though_another_node_brings_an_earlier_map_first`|Likewise, for 40.|
|`a_node_that_follows_a_merge_does_not_vote_on_both_sides`|`a_change_that_has_won_is_kept_though_an_owner_that_missed_it_is_heard_on_both_sides`|The same history.|
|`a_narrow_fork_is_merged_though_a_holder_has_died_unheard`|`a_split_heals_though_a_holder_has_died_unheard`|The same history.|
|`a_merge_of_two_sides_that_have_won_no_vote_keeps_neither_from_yielding`|`a_split_heals_though_the_crosser_leaves_during_the_first_changes`|The same history.|
|`a_narrow_fork_that_was_merged_early_is_merged_again`|`a_split_heals_though_a_node_crosses_to_the_greater_side`|The same history.|
|`a_node_that_is_restarted_before_a_gap_does_not_vote_on_both_sides`|`a_node_that_is_restarted_while_the_store_is_slow_does_not_vote_on_both_sides`|The same history.|
|`a_merge_undoes_no_vote_that_the_stores_own_map_lacks`|`a_change_that_no_node_has_heard_of_outlasts_two_setbacks`|The prototype had deleted it.|
|`nodes_whose_leaving_may_have_been_settled_do_not_vote_as_soon_as_they_are_back`|`a_split_into_halves_heals_though_a_node_crosses_late`|The same history.|
|`an_owner_keeps_its_lanes_though_a_parity_has_a_delta_of_the_side_that_yielded`|`an_owner_keeps_its_lanes_though_two_nodes_cross_and_a_third_is_restarted`|The same history.|
|`an_owner_that_was_restarted_in_a_fork_keeps_its_lanes`|`an_owner_that_was_restarted_in_a_split_keeps_its_lanes`|The same history.|
|`known_bug_a_holder_that_a_narrow_merge_gives_back_may_never_catch_up`|`repair_ends_though_two_nodes_have_crossed_a_split`|Fixed.|
|`known_bug_the_nodes_of_a_narrow_fork_that_was_merged_early_may_stay_out`|`no_node_stays_out_though_one_has_crossed_a_split`|Fixed.|
|`a_narrow_fork_is_merged_though_a_parity_on_the_stores_side_has_died`|`a_split_heals_though_any_node_on_the_stores_side_has_died`|Each node of that side is tried.|
|`known_bug_a_narrow_fork_is_not_merged_if_an_owner_on_the_stores_side_has_died`|`a_split_heals_though_any_node_on_the_stores_side_has_died`|Fixed.|
|`a_merge_undoes_no_write_of_an_owner_that_was_replaced_before_its_side_conceded`|`the_last_write_of_an_heir_that_dies_in_a_split_is_kept`|The prototype had deleted it. The lesser side has no change left to lose, so the store is set back once.|
|`the_last_write_of_an_owner_that_dies_in_a_narrow_fork_is_kept`|`the_last_write_of_an_owner_that_dies_in_a_split_is_kept`|Likewise.|
|`a_narrow_fork_is_merged_though_an_owner_on_the_stores_side_was_restarted_with_its_lanes`|`a_split_heals_though_any_node_on_the_stores_side_was_restarted_with_its_lanes`|Each node of that side is tried.|
|`known_bug_a_narrow_fork_is_not_merged_if_only_the_lesser_side_has_ended_a_move`|`a_split_heals_though_only_one_side_has_ended_a_move`|Fixed.|
|`timelines_merge_though_one_has_halted_with_a_dead_owner`|`a_stripe_resumes_though_the_store_forgets_the_heir_of_a_dead_owner`|The side that hears of no heir must save nothing.|
|`timelines_merge_though_one_has_halted_with_an_owner_of_its_own`|`a_stripe_resumes_though_the_store_forgets_an_heir_and_then_a_parity_dies`|Likewise.|
|`a_replaced_owner_on_another_timeline_does_not_displace_its_successors_backup`|`a_replaced_owner_does_not_displace_its_successors_backup_though_the_store_forgets`|The prototype had deleted it.|
|`a_node_that_has_lost_its_map_takes_up_no_lane_on_a_timeline_that_it_may_have_left`|`nodes_that_have_lost_their_maps_resume_on_the_version_that_the_store_has_forgotten`|Their votes bring the lost version back, so they may resume.|
|`a_parity_that_a_lost_timeline_wrote_past_is_not_taken_for_whole`|`an_owner_may_die_after_the_store_forgets_that_both_parities_were_replaced`|No holder may now be found too old.|
|`a_stable_mark_may_pass_one_parity_of_a_lost_timeline_while_the_other_is_loyal`|`an_owner_may_die_after_the_store_forgets_that_a_parity_and_an_owner_were_replaced`|The same history.|
|`a_move_that_only_one_timeline_has_finished_costs_no_place`|`a_move_whose_end_the_store_forgets_costs_no_place`|The same history.|
|`a_move_that_the_store_forgets_gives_a_narrow_code_no_stale_read`|`a_move_that_the_store_forgets_gives_no_stale_read`|The other side can no longer take the lane over. Every node is read.|
|`a_narrow_code_gives_no_stale_read_if_the_store_forgets_a_move_and_a_replacement`|`a_move_and_a_replacement_that_the_store_forgets_give_no_stale_read`|Likewise.|
|`a_wide_code_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move`|`a_living_owner_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move`|The same history.|
|`known_bug_a_narrow_code_needs_a_controller_after_a_death_at_the_end_of_a_move`|`a_living_owner_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move`|Fixed, at 3+2.|
|`the_layers_of_ended_processes_keep_no_heir_from_a_stripe_that_serves_nothing`|`the_layers_of_ended_processes_keep_no_stripe_from_being_repaired`|At 4+3 the stripe never stops serving.|
|`the_layers_above_an_ended_one_keep_no_heir_from_a_stripe_that_serves_nothing`|`an_heir_is_rebuilt_though_the_only_idle_host_has_a_layer_above_a_lost_one`|Likewise.|
|`known_bug_a_narrow_stripe_keeps_an_idle_host_for_a_layer_above_a_lost_state_directory`|`an_heir_is_rebuilt_though_the_only_idle_host_has_a_layer_above_a_lost_one`|It needed k ≤ m.|
|`status_gives_no_stripe_up_while_a_full_tmpfs_holds_back_its_last_lane`|`a_halted_stripe_that_waits_for_a_lane_to_catch_up_is_not_offered_as_lost`|It replayed a seed, whose run has changed. This older script has the history.|
|`status_calls_no_keys_refused_that_are_read_while_a_vote_is_awaited`|`status_names_keys_that_a_death_stops_while_a_vote_and_the_store_are_awaited`|Likewise.|
|`known_bug_an_ended_process_is_given_its_place_back_beside_its_successor`|`an_ended_process_is_not_given_its_place_back_beside_its_successor`|It replayed a seed, whose run has changed. The script has its outline at 3+2, and was never seen to fail.|
|`a_stand_in_keeps_no_heir_from_a_stripe_that_serves_nothing`|`a_stripe_serves_though_its_stand_in_is_restarted_empty`|It is played at 3+2 and 4+3.|
|`known_bug_a_narrow_code_with_no_spare_host_serves_nothing_after_k_deaths`|`k_holders_serve_every_key_with_no_spare_host`|It needed k ≤ m. It is played at 2+1, 3+2 and 4+3.|
