# 265 A pipe stopped every reload

Subject: security. Kind: bug. State: current.

What a pipe gave is kept.

**How it showed.** If one credential came through a pipe, a user who was removed from the ACL file kept its rights until the node was restarted. Nothing was logged.

**Cause.** A pipe can be read only once, and a reload reads every file, so none was started.

**Fix.** What a pipe gave is kept, and serves each reload.

**Test.** `users_follow_their_file_though_the_password_came_through_a_pipe`.
