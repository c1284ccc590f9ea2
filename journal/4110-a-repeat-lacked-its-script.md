# 4110 A repeat lacked its script

Subject: clients. Kind: bug. State: current.

The repeat of a transaction got `[NOSCRIPT]` or null, though it had run.

**Found** by tickets8-3.

**Cause.** Its only key was one that a script had not declared. With the script missing, no slot was found, and no receipt looked for.

**Fix.** Such an `EXEC` with a ticket is refused whole with `NOSCRIPT`. A watched transaction that names no key and publishes has the same trouble, since only its lost watch knew the slot. It gets `UNCERTAIN` in place of null.

**Cost.** A first try gets that too, in place of an array with the error.

**Test.** `a_transaction_is_refused_if_only_a_missing_script_could_tell_its_slot`, `the_repeat_of_a_watched_transaction_that_only_publishes_is_no_conflict`.
