# 1166 Controllers never reloaded their credentials for etcd

Subject: security. Kind: bug. State: current.

The files of the `--etcd-` flags are now watched by the same code as all other credentials.

**Found by.** A tester of rights and credentials (a model), as access-2.

**How it showed.** After etcd's password was changed, or a renewed certificate's predecessor expired, every controller lost its store together. A node that then died was not replaced until a controller was restarted.

**Cause.** `EtcdStore::open` read the files once. The watcher was a method of the nodes' own flags, so nothing else could use it.

**Fix.** `auth::load_and_watch` takes any files and any loader. Each dial of etcd uses the latest good contents.
The finder suggested dropping the session at a change. A session that works is kept instead, since the operator may change the file before etcd knows the new password.

**Test.** The end of `an_etcd_behind_tls_and_a_password_opens_only_to_the_keys`.
