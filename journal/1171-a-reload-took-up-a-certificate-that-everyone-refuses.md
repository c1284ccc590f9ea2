# 1171 A reload took up a certificate that everyone refuses

Subject: security. Kind: bug. State: current.

A process now keeps its certificate if the new one fails the check that its peers will make.

**Found by.** A tester of the operator's tools (a model), as tools-1.

**How it showed.** A certificate that had expired, or was otherwise wrong, was put in the place of a good one. The process logged "reloaded the credentials", and every new connection to it failed.

**Cause.** A reload checked only that the files could be parsed, and that the key matched.

**Fix.** The process verifies its own chain against its own `--tls-ca`, and a node also checks the name that its peers dial. The chain is judged only if the one in force passes, since a set-up in which a process does not trust its own issuer can work, and an expired certificate is not worth keeping.
Refused files are tried again every 10 s. Otherwise a certificate that was issued a moment ahead of this machine's clock would never be taken up.

**What remains.** A controller or a gateway is not told by which name it is dialled, so it cannot check that.

**Test.** `a_renewed_certificate_that_others_would_refuse_leaves_the_old_one_in_force`.
