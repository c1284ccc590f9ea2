# 468 Two clocks that were read in the wrong order

Subject: backups. Kind: bug. State: current.

A pause between them can only date a backup too early.

**How it showed.** By reading. A node that was held up between reading its two clocks dated a lease too late, so a backup could announce a moment for which it lacked a write.

**Cause.** The time of day was read second. [230](230-a-backup-dated-by-one-clock.md) leaves such a step out, but only from 0.25 s up.

**Fix.** It is read first, so the moment can only be too early. It costs nothing.

**Test.** `a_pause_between_the_two_clocks_dates_no_instant_too_late`.
