# 2002 A second cut-over skipped the last step

Subject: operating. Kind: bug. State: current.

A second `cut-over --unsaved-fence` has the append-only files written anew.

**Found by** a tester of the operator's tools (a model), from reading.

**How it showed.** The first run was killed after its decision. The second said "done already", and left [a file that a saved fence would harm](1271-a-fence-that-sentinel-has-saved.md).

**Cause.** It returned as soon as it had read the phase.

**Test.** `a_second_cut_over_renews_the_append_only_file_if_the_first_has_died_before_that`.
