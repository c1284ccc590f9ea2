# 1999 A server that was down stayed fenced

Subject: operating. Kind: bug. State: current.

`import --cancel` and `go-back --from` fail while a server that may be fenced is down.

**Found by** a tester of the operator's tools (a model), as steward-3.

**How it showed.** Each exited with 0. The server came back, and answered `NOPERM` for good.

**Cause.** Neither looked at the absent servers.

**Fix.** The map records that a cut-over has begun, so that a cancel before any is not held up. `--without` gives a server up. A new tester (a model) found that it then opened no server at all, if it left a cluster's shard with none. Such a shard now only counts as silent. If no server of a cluster answers, a cancel still only warns.

**Tests.** `an_import_is_not_cancelled_while_a_server_that_may_be_fenced_is_down`, `opening_a_finished_moves_source_fails_while_one_of_its_masters_is_down`, `a_clusters_other_masters_are_opened_without_one_that_is_gone_for_good`.
