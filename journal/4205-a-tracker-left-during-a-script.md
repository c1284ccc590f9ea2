# 4205 A commit panicked if a tracking client had left

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-12. The only client with `CLIENT TRACKING BCAST` left while a long script read 50,000 keys. The script got `UNCERTAIN`, and its message was never published.

**Cause.** The commit adopted the overflow of the fork's notes. With no prefix left, the tracker took the missing notes for the requester's own reads, and there was no such requester.

**Fix.** The overflow is adopted only if the requester tracks its reads, or some prefix is left. It costs nothing.

**Test.** `a_long_script_commits_though_the_only_tracking_client_has_left_meanwhile`.
