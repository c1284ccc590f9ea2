# 913 A shorter rest for a busy host

Subject: rebuilding. State: open.

A paced rebuild rests for 6 ms at most, and not 40, since waits for a core held it at its floor; it is still slower on shared cores than before pacing.

## The problem

[920](920-a-separate-check-of-handovers-and-quick-failovers.md) found that [the pacer](881-a-window-below-one-span.md) made torture stall: some 35 MB took over 30 s to rebuild. At its floor an heir asked for 16 KiB and then rested for 40 ms, which is about 350 KB a second.

## The options

Torture's `restart-and-deaths`, seed 92008, ran for 45 s on four cores of a loaded machine. The first row is a release build, and the others are development builds. Only the first and last rows ran alternately, as did the middle two.

|build|seconds to recover, in each round|stalls|
|---|---|---|
|491bb697, before pacing|1.1 2.4 1.3 5.8 10.5 8.7; 1.0 1.4 5.8 11.1 3.4; 0.7 2.1 12.0 9.3 6.8|0 of 3 runs|
|rests of up to 40 ms|3.9 3.6, then a stall; a stall|2 of 2|
|the same, with a floor of half a unit and not an eighth|1.8 2.5 27.1; 1.7 6.3 5.2 9.8; 3.3 11.8 10.1 2.3; 1.5 7.2 12.6 7.9|0 of 4|
|**rests of up to 6 ms**|23.2 2.8 12.9; 10.5 16.6 15.4; 1.1 10.3 13.3 15.2; 0.5 17.4 14.2|0 of 4|

The higher floor fails `many_heirs_fill_a_thin_link_and_queue_under_half_a_span_each`: many heirs at that floor keep a queue of their own, and then raise their targets. So the rest was shortened.

## What is left

- The median round still takes 13 s, against 5 s before pacing. The cause is only reasoned: the target no longer allows for the calm deviation, and a wait for a core is taken for a queue.
- **The read p99 of 881 was measured with rests of 40 ms, and has not been measured again.** On thin links it may be higher now. The model of a link in the tests has no limit on a rest, so it cannot tell.
- The cure is to tell the two delays apart, as admission does by TCP's strain, and to rest only while a link is full.
