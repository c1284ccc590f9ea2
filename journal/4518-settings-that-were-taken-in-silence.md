# 4518 Settings that were taken in silence

Subject: operating. Kind: bug. State: current.

A command refuses its own setting under another command's table, and `true` or `false` for a setting that is no switch.

**Found by** operator9-5. `no-scripts`, added at the end of the packaged file, landed under `[controller]`, and nodes ran scripts. `backup = false` moved the backup to a folder named `false`.

**Cause.** Other commands' tables were not read, and any value was turned into text.

**Fix.** Both are errors that name the remedy. Only a setting that this command has, and that the table's command lacks, is refused, so a controller's mistake stops no node.

**Test.** `a_mistake_in_the_file_is_named_with_its_remedy`.
