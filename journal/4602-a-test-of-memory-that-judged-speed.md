# 4602 A test of memory that judged speed

Subject: testing. Kind: bug. State: current.

`unread_replies_under_tls_stay_within_the_bound` no longer needs a node to answer 900 pipelines within 1.5 s.

**Found** by running the real tests five at a time on four cores. It failed in three runs of four, and the two replies that were printed were `OVERLOADED`.

**Cause.** All 900 clients send at once, and each first reply had to be the value. A node whose requests have waited 1.5 s for its thread refuses some, as it promises.

**Fix.** There are two tests with the same clients, pipelines and bound. One sends in waves of 30, each after the last one's first replies, and allows no refusal. The other keeps the burst, and allows only that refusal. Their peaks are alike: 42 to 46 MB, of 72.

**The fronts' memory.** [3405](3405-what-the-whole-suite-found.md) had turned fronts off in these tests, and left none that bounds a front. `unread_replies_stay_within_the_bound_at_a_front_and_at_its_owner` does: no node passed 30 MB, of 50.

**Left.** `unread_replies_stay_within_the_bound_and_none_is_lost` also needs the value in every reply. It failed in two runs of three with about twelve tests on four cores.

## Other schedules of three scripts

Each script gives the same run until the code changes, so it cannot fail in one run of a commit and pass in another. A change can shift it into a failure.

|script|other seeds of its world that fail|
|---|---|
|`searches_for_relays_do_not_keep_a_network_full`|1 of 24. A node was found silent 0.25 s after the links had filled, which looks like [the known issue](../docs/known-issues.md#a-burst-that-fills-a-hosts-link-at-once-is-taken-for-silence).|
|`a_hot_key_does_not_delay_the_other_keys_of_its_slot`|3 of 100, with waits of 60, 63 and 77 ms. Not traced.|
|`a_starved_host_goes_on_probation_as_a_whole_and_no_layers_pile_up`|0 of 24|
