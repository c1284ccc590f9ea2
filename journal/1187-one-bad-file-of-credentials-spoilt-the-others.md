# 1187 One bad file of credentials spoilt the others

Subject: security. Kind: bug. State: current.

Two fixes of reloading had made a bad certificate replace a good one for etcd, and a refused certificate freeze the users.

**Found by.** A tester of the operator's tools (a model), as runbook-7. Release 0.2.0 passes both cases.

**For etcd.** An expired certificate was taken up, and nothing showed until etcd next restarted. The controller then lost its store, and a dead host got no failover. A controller cannot judge these files, since it has neither etcd's authority for clients nor its passwords. So it keeps the credentials that last got an answer, and after each failure those and the newest take turns.

**For the others.** All files were one set, which was taken or refused whole. That was so in 0.2.0, but stricter checks of certificates made refusals likelier. If the whole set is refused, the secret, the password, the users and TLS are now each tried beside what is in force.

**Tests.** The end of `an_etcd_behind_tls_and_a_password_opens_only_to_the_keys`, and `users_follow_their_file_while_another_file_is_bad`.

**A second try.** The first fix took up a partial set only when a file had changed, so it missed a certificate that became valid later. A tester of the fix (a model) showed that as second-runbook-5: `what_becomes_good_by_itself_is_taken_up_while_another_file_stays_bad`.
