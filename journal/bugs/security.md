# Credentials and hostile input: bugs

<!-- generated -->

- [231 A forged object killed every node that restored it](../231-a-forged-object-killed-every-restorer.md). Every number is checked, a reader's panic stops only its thread, and no lane gets a third restorer unasked.
- [237 A maze of certificates](../237-a-maze-of-certificates.md). Every verifier refuses a chain with many paths before it searches.
- [238 Keys that share a bucket](../238-keys-that-share-a-bucket.md). A crowded bucket makes the index grow, and no step is tried again as it was.
- [253 Planted directories](../253-planted-directories.md). The backup's directory and the controller's are checked for their owner.
- [254 An RDB file that expands](../254-an-rdb-file-that-expands.md). Limits apply to each piece as it is read.
- [265 A pipe stopped every reload](../265-a-pipe-stopped-every-reload.md). What a pipe gave is kept.
- [361 A huge object was read whole](../361-a-huge-object-was-read-whole.md). Manifests, parts and headers have a bound, and logs are read in pieces.
- [467 A dry run with no rights](../467-a-dry-run-with-no-rights.md). A forbidden write only has its keys looked up.
- [1150 A long string switched a user's rights off](../1150-a-long-string-switched-a-users-rights-off.md). A request that had saved its progress ran its scripts with every right, so now only the request's own first check is skipped, and no progress outlives its request.
- [1166 Controllers never reloaded their credentials for etcd](../1166-controllers-never-reloaded-their-credentials-for-etcd.md). The files of the `--etcd-` flags are now watched by the same code as all other credentials.
- [1171 A reload took up a certificate that everyone refuses](../1171-a-reload-took-up-a-certificate-that-everyone-refuses.md). A process now keeps its certificate if the new one fails the check that its peers will make.
- [1187 One bad file of credentials spoilt the others](../1187-one-bad-file-of-credentials-spoilt-the-others.md). Two fixes of reloading had made a bad certificate replace a good one for etcd, and a refused certificate freeze the users.
- [1254 No rewrite of a configuration with secrets](../1254-no-rewrite-of-a-configuration-with-secrets.md). `cut-over` put the source's password into a file that everybody could read, so it now refuses such a rewrite unless the operator allows it.
- [1282 The operator's user stayed in the file](../1282-the-operators-user-stayed-in-the-file.md). A command that has taken the fence out of a server's file saves once more, after it has deleted its own user.
- [1311 A connection kept its former user's rights](../1311-a-connection-kept-its-former-users-rights.md). A new login is carried to the subscriber's link, and breaks the watch.
- [1322 A gateway opened a user with no password to the network](../1322-a-gateway-opened-a-user-with-no-password-to-the-network.md). An exposed gateway asks a node whether each login's user takes any password.
- [1323 Anyone could log in as the import's user](../1323-anyone-could-log-in-as-the-imports-user.md). With no secret, that user exists only on loopback.
- [1324 Invisible characters and settings' names passed as secrets](../1324-invisible-characters-and-settings-names-passed-as-secrets.md). Unicode's own tables decide what is invisible.
- [1325 Names of keys leaked to users who may not list them](../1325-names-of-keys-leaked-to-users-who-may-not-list-them.md). Events follow the rules on keys, and a forbidden scan cannot be got round.
- [1345 A client could send the gateway's own ping](../1345-a-client-could-send-the-gateways-own-ping.md). The ping that needs no right now names its link's random number.
- [1346 Beside old nodes, a gateway took no answer for yes](../1346-beside-old-nodes-a-gateway-took-no-answer-for-yes.md). If a node of 0.2.0 does not know a question about rights, the gateway tries the thing itself.
- [1684 A transaction needed the right to EVAL](../1684-a-transaction-needed-the-right-to-eval.md). A gateway turns a queued `EVALSHA` into `EVAL` only for a user who may send that.
- [1811 Two more bad certificates were taken up](../1811-two-more-bad-certificates-were-taken-up.md). A reload accepted a chain that repeats its bundle, and at a controller, a certificate without the controller's name.
