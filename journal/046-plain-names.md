# 046 Plain names

Subject: code. State: current.

Use the field's own words; with a table of old and new names.

**Problem.** The code had a house style of one short, everyday noun for each type. A review of `bcef162`, by a reader new to it, could
find the right crate, but needed a dictionary inside `node` and the controller. The nouns had run out, so the code used odd ones (`Premises`,
`Gait`) and reused the rest: ten types were called `Line`, and six constants `PATIENCE`. `Counter` counted nothing, and `Keys` were credentials.
The code implemented token buckets, backpressure, an undo log and sans-IO without using any of those words, so a reader could
neither search for what they knew nor look up what they read.

The review compared it with other code. It counted with regular expressions, so the figures are approximate, and it left tests out.

| | Stripewell at `bcef162` | quinn-proto | etcd raft | Pelikan | pingora-core |
|---|---|---|---|---|---|
| type names of one word | 89% | 19% | 38% | 33% | 18% |
| type names defined twice or more | 15% (52 of 351) | 2% | 5% | 10% | 12% |
| comments of five lines or more | 1.4% | 9.8% | 19% | 4.3% | 7.7% |

**Chosen.** Use the word that the field already has, in as many words as it takes. Coin a word only for a new idea of the protocol, and define
it in [the glossary](../docs/glossary.md). So *lane*, *cut*, *fold* and *residual* stay: no standard word means the same, and "chunk" or "shard"
would mislead. A glossary alone would have been cheaper, but would have had to define the names of buffer pools and timers too.

The names changed in four commits that do nothing else: `3e5ace8` (functions, fields, variants and flags), `03affa3` (parameters and locals),
`a3bdb1a` (types and constants) and `1a2b974` (modules and files). Comments were rewritten after that, crate by crate.

**Result.** This count is of the top-level types in `crates/*/src`, without tests or `bench`. It is not the review's script, so its first
column differs a little from the table above.

| | at `bcef162` | just before the renaming | just after |
|---|---|---|---|
| types | 452 | 543 | 543 |
| with names of one word | 407 (90%) | 465 (86%) | 60 (11%) |
| names defined more than once | 59 | 72 | 0 |

Most of the 60 are terms of the protocol (`Owner`, `Epoch`, `Residual`) or of interpreters (`Lexer`, `Closure`).

**Wrong guess.** That short, concrete nouns would be easier to read than technical ones. ARCHITECTURE.md even promised
"one word for one thing", while one holder of a lane was a `Holder`, a `Member`, a `Seat` and a `Tenure`.

## Reading older entries

Entries before this one keep the words of their day.

| then | now | in the code |
|---|---|---|
| beat | heartbeat | `Beat` is `Heartbeat` |
| brake | suspended evictions | `stripewell_braking` is `stripewell_evictions_suspended` |
| cadence | send coalescing | `Cadence` is `SendCoalescer` |
| caller | client connection | `Caller` is `ClientConn` |
| chart | free map | `Chart` is `FreeMap`, and the rule `forget-chart` is `forget-free-map` |
| chores, tending | maintenance: expiry and compaction | `Chores` is `MaintenanceState` |
| crew, ballast (in torture) | client group, cold data | `--client-groups`, `--cold-data` |
| door | a port, or its authentication | `Keys` is `Credentials` |
| flow, gauge | estimates of the bandwidth-delay product, and of the round trip | `BdpEstimator`, `RttEstimator` |
| foresight, trail | CPU cache prefetch | `Trail` is `PrefetchProbe` |
| founding | bootstrap | `BootstrapConfig` |
| heir | successor | |
| ledger | the controller's link to its store; in tests, an oracle | `StoreSync`; `VersionOracle`, `LossOracle` |
| letter | peer message | `Letter` is `PeerMessage` |
| mates | stripe peers | `ClusterMap::stripe_peers` |
| order | admin request | `Order` is `AdminRequest` |
| pallbearer | exit helper thread | |
| passive | sans-IO | |
| patience | a timeout, named for what it bounds | `EVICTION_TIMEOUT` and others |
| plot (in the simulator) | scripted scenario | `Plot` is `ScriptedScenario` |
| port (of a lane) | the lane's interface to its node | `Port` is `LaneIo` |
| question, answer, to show pages | page request, page reply | `PageRequest`, `PageReply` |
| rehearsal | dry run | `CommandEngine::dry_run` |
| roster | stripe configuration | `Roster` is `StripeConfig` |
| seat, tenure | holder, incarnation | `Seat` is `HolderId` |
| slot, piece (of the index) | index entry, index block | `IndexEntry`, `IndexBlockId` |
| sound | passes its checksum | `checksum_matches` |
| spares, remains | buffer pool, deferred free | `BufferPool`, `DeferredFree` |
| stranger | unauthenticated connection | |
| tail | the undo log of unsaved deltas | `Tail` is `UnstableLog` |
| ticket, condition | what a reply waits for | `Condition` is `ReplyGate` |
| vitals, figures, tally | statistics | `Vitals` is `NodeStats` |
