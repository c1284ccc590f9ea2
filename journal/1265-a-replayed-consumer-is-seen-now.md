# 1265 A replayed consumer is seen now

Subject: backups. Kind: bug. State: current.

A consumer that was made during an import had been idle since 1970, so `XGROUP` is now replayed with the real time.

**Found by.** A tester of leads from a reading of the code (a model), as leads-18.

**How it showed.** `XINFO CONSUMERS` gave 57 years, so a janitor would have deleted the consumer.

**Cause.** Replayed commands run at a time of zero, so that none deletes a key whose expiry has passed only because the import lags.

**Fix.** `XGROUP` sets no expiry, and gets the real time, as on a real replica. Giving it to every command would bring those deletions back.

**Test.** `a_consumer_that_is_made_during_an_import_has_just_been_seen`.

**Cost.** None.
