# 1311 A connection kept its former user's rights

Subject: security. Kind: bug. State: current.

A new login is carried to the subscriber's link, and breaks the watch.

**Found** by a tester of the gateway (a model), as gateway-8. After `AUTH` as a restricted user, a client subscribed to a forbidden channel, and overwrote a forbidden key in a watched transaction.

**Cause.** The links of the subscriber and of the watch stayed logged in as before.

**Fix.** When the user or the protocol changes, the subscriber's link logs in again, and the watch's link is closed, so `EXEC` gives null. A node now also closes a subscriber that logs in as a user who may not have its channels, as it does when rules are reloaded.

**Test.** `a_gateway_s_client_keeps_no_right_of_its_former_user`, and `a_subscriber_hears_only_what_its_present_user_may_know`.
