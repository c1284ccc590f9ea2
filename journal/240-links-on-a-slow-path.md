# 240 Links that never reconnected on a slow path

Subject: failures. Kind: bug. State: current.

A dial ends by itself, and the old connection serves until the new one is open.

**How it showed.** With round trips of 0.3 s, all links stopped for 1.5 s. Two thirds of the keys then took no writes for good, and a rebuild of 1 MB never ended.
With round trips of 20 ms, ten nodes went on dialling each other 30 to 50 times a second. Nodes that had lost their connections to a controller 0.75 s away never got them back.

**Cause.** Opening a connection takes five round trips, and every timeout counted them. A link also sent on a new connection from the moment of its dial, and closed the one that its peer was sending on.
So each dial stopped the link, and had the peer dial too.

**Fix.** A dial ends by itself: it opens, fails, or runs out after 10 s. Until it opens, the link goes on using the connection that it has.
The timeout of an open connection counts from when it opened. It doubles with each replacement, up to 16 s, so that a thin path gets a whole frame through.
A controller's 3 s of silence count from the end of the handshake, and the handshake's 5 s from when TCP has connected.

**Cost.** A link's first frame leaves one round trip later. A link that keeps stalling waits up to 16 s for a new connection, while TCP goes on retrying the old one.
A path with round trips of over 1.6 s still cannot be opened, since a stranger must not hold a port's place for over 5 s. No request could be served over it, since one is held for 1.5 s at most. Longer limits would only move the bound, and let strangers hold places for longer (`known_bug_a_controller_that_is_seconds_away_is_never_reached`).
A link that is held one way now goes on carrying the other. So the search needs a second `hold` to miss the rule of witnesses, and has been given one.

**Tests.** `a_link_settles_after_a_stop_however_long_its_round_trip`, `a_link_that_has_recovered_is_not_stalled_by_its_own_dials`, `a_distant_controller_is_reached_with_one_dial`,
`each_connection_that_achieves_nothing_leaves_the_next_more_time_for_its_first_frame`.
