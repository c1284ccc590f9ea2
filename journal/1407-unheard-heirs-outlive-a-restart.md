# 1407 Unheard heirs outlive a restart

Subject: protocol. Kind: bug. State: current.

A node keeps the heirs that it has never heard from in its state directory, so it can still testify after a restart.

**Found by** a tester of failing hosts (a model), as hosts-2. [830](830-an-heir-that-never-ran.md) had left it open.

**How it showed.** An owner paused, and its heir was already off. The controller died, three holders restarted on their directories, and two were destroyed. Four whole lanes existed, and every key got `CLUSTERDOWN`.

**Cause.** A restarted node had to assume that its earlier process had heard from every heir of its saved map. So too few could show that the heir had saved nothing.

**Fix.** The list is in the file `unheard-heirs`, which exists only while the list has an entry. An heir is struck from the file before any revocation that waits for it is sent.

An old list would be false testimony, which could drop saved writes. So a file that cannot be written is removed, and one that is torn fails its hash. The file names its author, and counts only if that is the directory's last tenant. That covers a rollback to 0.2.0 and a second upgrade, since 0.2.0 ignores the file.

|option|why it lost|
|---|---|
|Put the list in `tenancy`|That record has a fixed length, and 0.2.0 could no longer open the directory.|
|Keep only the latest origin that was heard|One change gives heirs to many stripes, and one living heir would cover the dead one.|

**Cost.** One small write to the tmpfs for each heir's node that is first heard from in a failover.

**Test.** `holders_that_are_restarted_after_a_replacement_still_show_that_its_heir_saved_nothing`.
