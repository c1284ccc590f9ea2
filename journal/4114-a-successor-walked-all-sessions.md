# 4114 A successor walked all sessions

Subject: clients. Kind: bug. State: current.

`GATEWAY SUCCEED` looked through every client, and was timed as a cheap request.

**Found** by rights8-6: a user with only `PING` kept a `GET` waiting for 9 to 19 s.

**Cause.** There was no index of links.

**Fix.** The links are in an ordered set, by their ids.

**Cost.** None.

**Test.** `a_successor_closes_only_the_link_that_it_names` checks the index. No test judges the time.
