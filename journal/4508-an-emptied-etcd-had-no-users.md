# 4508 An emptied etcd had no users

Subject: map. Kind: bug. State: current.

A controller with a login goes on with none if etcd says that authentication is off.

**Found by** operator8-7. The map was never written back, so a dead host's keys stayed refused.

**Cause.** The users are in the data that etcd had lost, and any error of the login failed the session.

**Fix.** That one error is logged, and the session has no token. To refuse would protect nothing: a password tells etcd who the controller is, and tells the controller nothing of etcd. Once authentication is on again, the next request fails, and a new session logs in.

**Test.** `a_controller_with_a_login_uses_an_etcd_that_has_lost_its_users`.
