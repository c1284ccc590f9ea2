# 2401 A node that was short of buffers read all its input again

Subject: clients. Kind: bug. State: current.

To choose which arriving requests to refuse, a node went over every word that any client had sent so far, in one turn.

## What was seen

On a slow machine `tools/hostile` met a turn of 51 ms, with seed 4, in a `BZPOPMAX` of 169,688 words.

## The cause

The command never ran, since it has too many words. But 398 clients sent it at once, and their input passed the limit on buffers. `drop_arriving_requests` then asked each connection whether its request was incomplete, and each answered by skipping through its input from the start. That was tens of megabytes of short words, and took 26 ms in a profile on a fast machine. No meter or slice covered it, and it came again whenever the limit was passed.

## The fix

The parser already knows how far it has got in an incomplete request, so the skipper begins there. A request that waits or is deferred is known to be complete, and is not looked at. The work is now in proportion to the number of clients.
