# 1257 A fence names its job

Subject: backups. Kind: bug. State: current.

Cancelling a rehearsal opened a source that the real move had closed, so only the job that raised a fence now lowers it.

**Found by.** A tester of leads from a reading of the code (a model), as leads-5.

**How it showed.** After `cut-over` and `--finish` at one cluster, `import --cancel` at another made the source answer with stale values, and take writes.

**Cause.** Both `--cancel` and `cut-over` began by lowering any fence, in case an earlier run had been killed.

**Fix.** The first step of a fence is a disabled user that is named for the cluster and the job. Every command checks that name before it touches the source. Lowering only in some phases would not do, since a killed `cut-over` can leave a fence in the phase `Following`. A fence of 0.2.0 has no name, and counts as that of a job which has got as far as its cut-over.

**Test.** `a_rehearsal_neither_opens_nor_takes_a_source_that_the_real_move_has_closed`.

**Cost.** None.
