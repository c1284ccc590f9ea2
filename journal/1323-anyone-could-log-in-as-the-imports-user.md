# 1323 Anyone could log in as the import's user

Subject: security. Kind: bug. State: current.

With no secret, that user exists only on loopback.

**Found** by a tester of rights and credentials (a model), as access-5. Twenty strangers took every place of a node that had a client password.

**Cause.** The user's password is derived from the cluster secret, which is empty if the peers are on loopback and none is given.

**Fix.** A client port beyond loopback then has no such user, unless the node has `--insecure`. A gateway never admits it.

To derive it from the client password would not help a cluster that has only a file of users. To demand a secret of every such node would stop running clusters at their upgrade.

**Cost.** A live import into such a cluster needs a secret.

**Test.** `with_no_secret_the_import_s_user_exists_only_on_loopback`.
