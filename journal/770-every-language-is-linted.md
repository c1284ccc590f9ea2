# 770 Every language is linted and type-checked

Subject: code. State: current.

`cargo xtask lint` finds Python, JavaScript, Go and Java files by their extensions, and checks them with pinned tools.

**Problem.** Only Rust was linted, and one Go module vetted. Tests through stock clients are programs in four more languages, and their error paths run rarely. A misspelt name there shows only on the day that the test has found something.

|choice|taken|left|why|
|---|---|---|---|
|Which files|A walk of the tree|A list, or `git ls-files`|A list is forgotten. A copy with no git history must be checked too.|
|Python|Ruff, and mypy in strict mode|Pyright|Both come from pip. Parts of redis-py have no annotations, so calls into it are exempt from `no-untyped-call`.|
|JavaScript|Biome, and TypeScript on JSDoc comments|Writing TypeScript|Node runs the programs as they are, with no build.|
|Libraries for the type checks|A second copy, under `target/lint`|Those in `target/clients`|A lint then never replaces what a running test uses. The first run costs about 30 s more.|

The options that were left were not measured.

The older programs in `clients/` had 11 findings, and none was a bug. Eight older files elsewhere have no annotations, and are named in `lint.rs` as exempt.

**Tests.** `a_new_file_is_found_in_any_folder_but_those_of_built_things` and `a_file_outside_every_project_is_an_error_and_is_not_skipped`. By hand, a stray script that misused ioredis and node-redis failed on both lines, so the libraries' types are really read.
