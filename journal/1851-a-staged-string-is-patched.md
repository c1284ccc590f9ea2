# 1851 A staged string is patched

Subject: clients. State: current.

A script's long string may differ from the one that its earlier run had staged.

**Who found it.** A tester of values (a model), as values-5.

**How it showed.** A script that stored a new stream id or a `PTTL` joined to 1.2 MB was refused at 256 MiB. With 3.2 MB it was refused on any node.

**Cause.** A script runs again once its string is in a draft, and had to build the very same string. Each run built another, and all sixteen were kept before a write in place was tried. [Entry 1216](1216-a-staged-script-keeps-its-time.md) had mended that only for `TIME`.

## The fix

- If the string has the draft's length and differs in up to 16 chunks, the last transaction patches the draft and links it. A rollback undoes both.
- Otherwise it is written in place at once, if the transaction stays within 2 MiB.
- Otherwise it is staged over the outdated draft, so a request holds one copy. That covers a `PTTL` that loses a digit and shifts all behind it.

Giving these commands the time of the lock was weighed and not built. Expiries go by the present, so `PTTL` after `PEXPIRE 1000` would have given over 1000.

**Still open.** A string of over about 2.5 MB that differs throughout in every run fits in no transaction and matches no draft. It would take a script whose first run counts, with its writes kept and applied later, and so locks on keys that it has only read or not declared.

**Tests.** `a_script_writes_a_long_string_that_differs_each_time_it_runs`, which failed before, and `known_bug_a_script_cannot_write_megabytes_that_differ_throughout_each_time_it_runs`.

**Cost.** Up to 64 kB more in the last transaction, for each string.
