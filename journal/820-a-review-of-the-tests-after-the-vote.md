# 820 A separate review of the tests and promises after the vote

Subject: testing. State: open.

One test had been deleted without need, and three cases that release 0.1.0 kept are now conditions or limits of the promises.

**Method.** This review wrote none of the changes since 0.1.0. It matched all 1,544 Rust tests of that release with the present ones by name: 115 names were gone, and 157 bodies had changed.
It read the changed bodies, the oracles, the scripts that replaced those of forks, and the new passages of the documents. Renamed scripts were read in their new form beside [711](711-the-scripts-of-forks-after-the-vote.md), not line by line beside the old.
All findings come from reading. No history was played.

## Promises

|new condition or limit|in 0.1.0|
|---|---|
|A late write is told from a new one only if its client waits for the reply to a `WATCH` or a flush. Jedis is trusted likewise, which the promises had left out.|**Kept with no such trust**, by closing the connection ([730](730-a-refusal-closes-no-connection.md)).|
|With half of the votes away, even a stripe with m failures or fewer is not repaired.|**Repaired**, if the ports were closed and k was at least m+2. Promise 3 already asked for most of the nodes, but promise 4 says that other stripes go on.|
|If the only survivors of a disaster had been away, `status` says `unknown`.|**It said `unavailable`** ([702](702-a-disaster-that-no-quorum-can-record.md)).|
|A read can be stale if the store forgets a change, all its witnesses lose their memory, and the operator keeps the unverified keys.|A known issue, and nobody was asked.|
|A write with no answer stays concurrent while its lane stays.|A known issue.|
|A round of `KEYS`, `SCAN` or `FLUSHALL` can miss a lane.|Two known issues. They are limits now, and behave as before. Their tests now use `CLUSTERSCAN`.|
|A controller with an empty store waits until its cluster is named.|It guessed, which was a known issue.|

Two new sentences promised more than holds, and now have their conditions: the refusal of a write whose client has hung up ([732](732-the-write-of-a-client-that-has-hung-up.md)), and the map's one timeline.

## Tests of the release

|what changed|verdict|
|---|---|
|`a_drain_is_not_over_while_the_nodes_layers_are_needed`|**Deleted without need**, with the test beside it. It is restored.|
|34 scripts of the controller, and two unit tests of merges|Each builds two timelines. Nothing merges those now.|
|The simulator's scripts of forks|Every successor that 711 names exists. Splits are judged at every node, and must heal with the last saved value. One successor was never seen to fail, as 711 says.|
|The loss oracle, and the audit's excuses|Stricter. The allowances for merges, set-backs and k ≤ m are gone. A standstill excuses a read only where a halt did.|
|Claims of `status`|A halt that is announced is excused as one that was written. Any dead holder counts as cut off, so while a stripe has one, the oracle takes the controller's word that it is halted.|
|Late writes|After `ASKING` or `WATCH`, a write is judged from when it was sent. That is the promise, though the node's own rule asks for more.|
|Restores in seeds|None begins beside a short stripe, since it would be refused. Scripts check the refusal, and seeds still strike restores that have begun.|
|Planted bugs|`hear-majority` is now hunted too. The only new exemption is the new rule `seal-layers`, which a script plants.|
|`groups_follow_drains_and_joins`|**Looser**: a join may move 2.4 times its lanes, up from 2. That is the price of [783](783-a-small-slot-map.md). Its check of balance is stricter.|
|Torture's memory|Stricter. The old bound stays, and a second is added.|
|Planted torture runs, which now ask for no backtrace|As strict. The seed, the faults and the signs that count are the same, and an excess of memory is not among them.|
|Forged backups|As strict. The survey may refuse a name, and must then bear the rest. Verifying, restoring and pruning still get every forgery.|
|The recorded check|No old rule is looser. X27 excuses only ioredis, in a crash.|

## New tests that are looser than they should be

- `thirty_restarts_double_no_increment` came to allow any number of `UNCERTAIN` replies, after 2 runs of 24 had them ([731](731-a-planned-stop.md)). Their cause was not traced.
  Each one that was not applied can hide a double. To check the value in each reply would close that gap.
- The stock clients' order within a pipeline is checked only in calm, since one run of 13 broke it in a move (730). Nobody knows whether the client or the node did that.

## Documents and repeats

The design still had an empty store take the cluster with half its holders calling, and the runbook had a restart cut off requests in flight. Both are mended.
Of 48 pairs of like passages that the changes added, those in the product are nearly all runs of constants or imports. Two in the tests are real: redis-py is set up in both `clients` and the recorded check, and two scripts of damage share their first steps.
