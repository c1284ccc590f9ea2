# 305 Tests that passed with their promise broken

Subject: testing. State: current.

Promises 1 to 4 now name tests that fail under a breach of one line.

**How it showed.** Each promise was broken in one line of the product, and the tests that [promises.md](../docs/promises.md) names for it were run. Some passed.

|promise|the breach|why its test passed|what fails now|
|---|---|---|---|
|1|A write is acknowledged when one parity has it.|The test allowed an acknowledgement, since the lagging parity might have been replaced.|`a_node_lags_on_deltas_and_then_it_and_a_second_node_are_killed`, which pauses the controller and so allows none|
|1|A write does not wait for a parity that is being filled.|No test wrote beside a stalled new parity.|`a_write_waits_for_a_parity_that_is_still_being_filled`|
|2|A read needs no lease.|The woken node was told of its replacement, and so did not need its lease.|`a_node_that_wakes_and_hears_from_nobody_shows_no_key_of_the_lanes_that_it_lost`|
|2|The fence is dropped.|The woken node ran no write, so there was nothing to fence.|`an_owner_that_was_taken_for_dead_saves_nothing`, which existed but was not named|
|3|A key waits for its lane's whole rebuild.|The lanes were rebuilt in a moment.|`the_keys_of_a_dead_node_are_read_long_before_their_lanes_are_rebuilt`, and `a_cold_read_waits_for_one_round_trip_of_the_stripe`|
|4|A halted stripe is open to writes.|No test wrote to one.|`keys_beyond_repair_are_refused_and_named_until_the_loss_is_accepted`, which writes to each of its lanes|

Each test of the last column was seen to fail under its breach, and to pass without it. The tests that promises.md no longer names still run. The product did not change.
