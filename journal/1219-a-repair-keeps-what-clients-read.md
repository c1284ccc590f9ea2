# 1219 A repair keeps what clients read

Subject: backups. Kind: bug. State: current.

Of a member's two entries in a damaged collection, a restore keeps the one that a search finds.

**Who found it.** A tester of the fixes to values (a model), as mended-values-3.

**How it showed.** On 0.2.0, 3,000 scores were written to a malformed union, and all read right. After the upgrade and a restore, 4 to 16 had their old score.

**Cause.** The restore kept each name's first entry, which is right just after the union. But a write goes to the entry that a search finds, which is at times the second.

## The fix

A listing searches for each name, and shows the stored entry only if the search finds none. So a score that the union got wrong stays as clients have seen it. That is the lesser harm, since the other choice undoes acknowledged writes.

Since [1221](1221-a-restore-names-what-it-repairs.md), `restore` and `export` name the keys that they repair.

**Tests.** `a_set_that_was_saved_with_repeats_is_reported_and_restored_right` and `a_damaged_set_is_refused_by_name_and_can_be_scanned_and_deleted` compare with what a search gives.

**Cost.** One search for each member of a damaged collection.
