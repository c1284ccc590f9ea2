# 4610 Tests that had lost their strictness

Subject: testing. Kind: bug. State: current.

A review of every test changed since 0.4.0 found four that no longer showed all that they had.

|what was lost|how|what shows it now|
|---|---|---|
|A scrub's mark needs no descriptor.|A new test took the old one's file.|`a_process_with_no_descriptor_left_tells_the_next_that_a_scrub_is_due`, unchanged, in a file of its own.|
|The writes of a client that closes unread at a front run.|[Fronts now redirect writes](4000-a-front-forwards-only-reads.md), and the test was turned into its opposite.|`known_bug_the_writes_of_a_client_that_closes_unread_at_a_front_do_not_run`. The bug is open.|
|A stock library stays at a front under load, and as that front stops.|The programs write, so since the same change they soon leave the front.|Their new work `read`, in `go_redis_keeps_reading_at_a_front`, `go_redis_keeps_reading_when_its_front_and_the_owner_stop` and their like. These require a front to be shown.|
|A restore's limit on memory reaches the lane's image, and its error is no damage.|The limit now counts pages written, so the old lane of zeros passed with any limit.|`a_log_that_is_too_wide_for_its_reader_is_refused_and_not_skipped_as_damage`|

## No test for k145

`a_hot_key_does_not_delay_the_other_keys_of_its_slot` was swept, with the crowd's start put off by 0 to 1,445 ms. Five of about 720 histories failed: those put off by 236, 436, 636, 962 and 1,445 ms, with waits of 60 to 70 ms. The first took 42 s to reach on a busy machine. A test that is expected to fail would need thousands of histories to stay failing whenever the random draws shift, so none was added. The cause was not traced.
