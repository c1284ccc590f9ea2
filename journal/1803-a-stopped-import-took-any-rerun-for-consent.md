# 1803 A stopped import took any rerun for consent

Subject: operating. Kind: bug. State: current.

If an import had stopped at a command, a plain `import` replaced its copy by a master that had restarted empty.

**Found by** a tester of the operator's tools (a model), as disaster-5. 0.2.0 has it too.

**Cause.** One flag of the worker meant both "copy again" and "whatever the master has become". The command asked for `--replace-copy` only if the worker had stopped for that very doubt, and a stopped worker no longer looks at its master.

**Fix.** A worker has three ways to begin. Only one that had stopped in order to keep its copy may replace it. The command asks once for each kind of stop, so one run with `--replace-copy` is enough.

**Test.** `a_stopped_import_keeps_its_copy_if_its_master_has_restarted_since`.
