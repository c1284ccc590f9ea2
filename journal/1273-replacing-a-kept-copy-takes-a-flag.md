# 1273 Replacing a kept copy takes a flag

Subject: backups. Kind: bug. State: current.

Any run of `import` replaced a kept copy with a restarted master's keys, so that now takes `--replace-copy`.

**Found by.** A tester of the live move's fixes (a model), as mended-move-3.

**How it showed.** A master came back empty, and its replica did not. `import --without`, which `status` advised, deleted all 200 keys of the only copy, and exited with 0.

**Cause.** The stop for a doubtful master looked like the stop for a command that cannot be applied, for which running `import` again is the request for a new copy.

**Fix.** The stop has a type of its own, and only the flag ends it. Allowing a plain `import` would not do, since people also run that to watch the progress.

**Test.** `a_master_that_restarts_with_less_does_not_replace_the_copy_unasked`.

**Cost.** One more flag.
