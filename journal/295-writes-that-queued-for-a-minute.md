# 295 Writes that queued for a minute on an overloaded network

Subject: overload. Kind: bug. State: current.

A slow lane keeps in flight only what it can save in time.

**How it showed.** On 240 machines writes collapsed. On one machine it takes 16 hosts in namespaces, each behind 15 Mbit/s with a queue of 0.5 s, 2% loss, and `bench --rate 12000 --read-share 0.5 --zipf 0` for 75 s. One node is killed after 10 s.
A second client writes and reads 200 keys in turn, and checks every answer.

**Cause.** Beside the links' redialling ([240](240-links-on-a-slow-path.md)), writes were admitted by the bytes of the backlog. Megabytes take most of a minute on such a link.
So every write was sent, got `UNCERTAIN`, and was sent again, and the rebuild waited behind them all.

**Fix.** Once a write has waited a second to be saved, its lane keeps no more in flight than it has lately saved in 0.4 s. The others are held, and refused after 1.5 s. The limit ends after 5 s with no wait of 0.2 s.

One run each, on a machine that was busy with other work. No answer was wrong in any.

|build|the second client's writes a second, after the rebuild|longest that one of its keys took no write|the rebuild|living nodes replaced|
|---|---|---|---|---|
|before|12 to 49|79 s|34 s|1|
|with the links mended|39 to 55|54 s|77 s|0|
|now|268 to 293|12 s|19 s|0|
|now, on 24 hosts at 18,000 a second, with a node frozen instead|263 to 285|18 s, with the 10 s of silence|15 s|0|

`bench` itself had 207 `UNCERTAIN`, where it had 66,868 with only the links mended. Its reads took 1.3 ms at the median, where they took 22 s.

**Cost.** One test of a flag in each write. For 5 s after a stall of a second, a burst of writes to one lane takes a few ticks to reach full speed.

**What remains.** A silent node is still waited for for 10 s in a congestion, and a living one is replaced if a link of its carries nothing for as long.
From outside the two cannot be told from a power loss and a cut, so any shorter or longer wait only trades one for the other. Neither costs protection.

**Small pods.** Congestion was known by three stalls with no host in common, which takes six hosts. The reason for that sign was that two bad hosts must not explain the stalls, and the estimate now asks just that: it tries
each end of the longest hiccup, twice. In a pod of four hosts, where two explain nearly everything, it is enough that one does not. So such a pod waits 10 s for a silent node if two separate links have just stalled and recovered.

If only the links of two hosts stall, as when one group is saturated from the start, they are still blamed. Two faulty hosts look the same, and a cluster that waited for them would keep their stripes stalled for 10 s in the very case that it is sized for.
That costs a rebuild and no protection (`known_bug_congestion_at_two_hosts_alone_is_taken_for_their_failure`).

**Tests.** `congestion_is_known_in_a_pod_of_few_hosts`, `an_overloaded_path_stays_full_and_its_queue_short`, `a_lane_is_at_full_speed_soon_after_a_stall_and_then_has_no_limit`, and in the simulator `a_lane_that_has_been_slow_to_save_keeps_fewer_writes_in_flight_for_a_while`.
