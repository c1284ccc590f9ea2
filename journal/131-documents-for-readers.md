# 131 Documents for their readers, and a release

Subject: code. State: current.

A page for each reader, generated or tested wherever it repeats the code; one tree in two packages.

**Problem.** Tried as a newcomer would, the demo convinced and the documents did not. In one stretch of work they had grown from 14,900 words to 38,700. They said "missed" 49 times, about goals
that no reader had set, and quoted over a dozen commits. The README never said whom the store is for. One chart had over 100 bars, and another was 297 commits old. And there was nothing to install.

Each page had been honest when it was written. The cause was that a page was the only place for a result, so every change added its figures, goal and baseline to the pages that operators read.

## Where things go

|option|why not|
|---|---|
|Trim each page|The next change would add its history again.|
|A page for each feature, as before|Someone who is paged needed four of them.|
|Delete the goals and misses|They are the record of what was tried, and several misses are limits that a user must know.|

**Chosen.** A page for each reader, of present facts. A miss that matters to a user is stated as a limit, once. The old pages of figures are in [records/](records), whole, and the generated tables with their goals in [results/](results).
The guides went from 21,500 words to about 6,000. A test holds them and the README to a budget.

## What keeps them true

Whatever is also in the code is generated from it or run against it, since reading them over had not been enough.

|part|held by|
|---|---|
|commands, flags and metrics|`cargo xtask reference` writes them, and a test fails if they are stale|
|tables of figures|`cargo xtask measure` rewrites them in place, with the commit and the machine. It refuses a table in which a run failed|
|the README's commands|a test types them|
|the steps of deploying|a test types those that need no root, on the installed package|
|the runbook's alerts|a test compares them with `alerts.yml`|
|links|a test follows them, now as far as the heading|

The README's test could have run in a network namespace, on the very ports that the page names. Many containers forbid that, and the test would be skipped just where it is needed. So it substitutes the ports.

## The packages

`cargo-deb` would describe the package in `Cargo.toml`, but is one more tool to install, and leaves the tarball to be described again. `dpkg-deb` is on every machine that can test the result.
So one tree is laid out, and packed twice. The units name `stripewell` with no path, which systemd looks for in both `/usr/bin` and `/usr/local/bin`.

Debian's packages usually restart their service on an upgrade. This one does not: a fleet's tool that upgrades three servers at once would take away more than m nodes of a stripe.

The manual and the completions are written by the program itself, through a hidden command. The alternative was to make the command line a library for the release's tool, which would then build the whole product a third time.

**What the test does not show.** It installs with `dpkg` under a temporary root, has `systemd-analyze` verify the units, and runs their commands. No systemd runs them, so their sandboxing and the tmpfs's mount are not exercised.

## Trying it as an operator

The guide was then followed once on fourteen network namespaces with their own names: the package, the certificates, three controllers on etcd, and ten servers in five racks, as the user `stripewell`.
A server was killed and replaced, another drained, and after everything had been killed and emptied, the backup was restored into a new cluster. All 100,000 keys were right each time.

One thing got in the way. `backup list` and `backup verify` ignored the settings' file and the environment, since they declared their own copies of the flags, one level below where settings are applied. They now share `backup`'s.
