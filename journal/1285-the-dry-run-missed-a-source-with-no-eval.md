# 1285 The dry run missed a source with no EVAL

Subject: operating. Kind: bug. State: current.

`import` refuses a source that cannot run scripts, before it copies anything.

**Who found it.** A tester of the fix of [1279](1279-the-way-back-replaces-only-what-it-has-seen.md) (a model), as second-move-2.

**How it showed.** With `rename-command EVAL ""`, the dry run found nothing, and only `cut-over` refused. A way back that 0.2.0 had begun to such a source stopped at the upgrade, and `status` said why.

**Cause.** The way back had gained a need that only `cut-over` checked.

**The fix.** The first check of a source runs a script on each master. The changelog says to end a move with such a source before the upgrade. Falling back to plain writes would have kept the gap of 1279, for those sources and with no word.

**Test.** `the_dry_run_refuses_a_source_that_runs_no_script`.

**Cost.** Such a source must allow `EVAL` again, or move by RDB files.
