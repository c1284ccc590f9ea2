# 1800 A dry run of import cancel was a real one

Subject: operating. Kind: bug. State: current.

`import --cancel --dry-run` deleted every key, since the parser waives a required flag when another conflicts with it.

**Found by** a tester of the operator's tools (a model), as disaster-1. 0.2.0 has it too.

**How it showed.** `--dry-run` with `--finish` gave the way back up, and with `--overwrite-source` deleted the source's stray writes. `go-back --from X --resend` opened the source with no `--lose-unsent-writes`, and sent nothing.

**Cause.** `--dry-run` requires `--from`, and `--cancel` conflicts with `--from`. clap then takes the requirement as met. We had read each attribute by itself, and each looked right.

**Fix.** Flags now require a group that holds only `--from`, which clap never waives. The finder suggested listing the conflicts, but each new flag would have to repeat that list. The source's login flags were waived in the same way, and ignored.

**Test.** `no_switch_frees_another_flag_from_what_that_requires` tries every pair of flags of every command.

**Cost.** A script that gives the source's login to `import --finish` or `--cancel` must now leave it out.
