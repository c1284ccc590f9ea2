# 1174 The documented way back to 0.1.0 did not work

Subject: formats. Kind: bug. State: current.

The way back to 0.1.0 goes by an export, since that release cannot read lanes that have newer records.

**Found by.** A tester of the operator's tools (a model), as tools-2.

**How it showed.** The guide said to restore the backup into a new cluster of 0.1.0. After ordinary use of the new release, 0.1.0 refused it.

**Cause.** A lane takes format 3 with its first record that 0.1.0 does not know. The test of the way back wrote only strings after the upgrade.

**Fix.** A released program cannot be changed, but it reads RDB files. The guide now exports the backup, and restores those.

**Test.** `the_way_back_to_the_release_goes_by_an_export`.
