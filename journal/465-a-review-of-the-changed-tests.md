# 465 A review of the changed tests and promises

Subject: testing. State: current.

One check had been loosened without need, and is back.

A separate review, by a model that wrote none of the fixes, read every line that had been taken out of a test, the simulator or torture between d1f111d and cb5d34dd, and every change to promises.md.
The programs in `clients/` are unchanged, and no test has been set to be ignored but one new measurement.

## Less strict than before

|what changed|verdict|
|---|---|
|The simulator compared no parity with its data in a stripe with a provisional place.|**Needless, and restored** wherever the lanes are at rest: in 19 of 43 such audits, in 1,500 seeds that all passed. The others keep a delta that cannot be saved, or a stand-in that is not whole.|
|The seeds need not catch [one-epoch], [cut-confirmed], or the four rules of witnesses.|Stands. A script plants each, and fails unless it is caught. The first two had been caught by seeds as well, and the review did not look for new ones.|
|With k at most m and k holders away, the simulator excuses refused reads.|Stands, as a known issue ([201](201-a-long-pause-counted-as-a-failure.md)). It excuses no loss, and no wider code.|
|A stripe with no spare host counts as recovered with layers and unfinished stand-ins.|The old expectation was the bug. It holds only while the layer's node is not running.|
|Pages that a node drops on another timeline are not judged at once.|Stands. The merge is now judged, which it was not.|
|The simulator's operator starts every node if the store is empty or a stripe has no quorum, vouches for nodes that have ended, and runs a suspended restore again.|Stands. Each is a step that the guides now ask for, and [219](219-a-cluster-in-the-place-of-another.md), [225](225-a-loss-beyond-its-list.md) and [231](231-a-forged-object-killed-every-restorer.md) name its cost.|
|A backup may hold an expired key that a reader has seen gone.|Stands. It is judged as absent, which is what a restore gives.|
|Four tests of crowds play a round again if a node was starved.|Stands. The kernel's count decides, and a wrong answer is never void ([306](306-tests-that-failed-by-chance.md)).|
|A host of parities may leave 7.25 peers a turn, not 5.5.|Stands. The old bound was wrong for such a host, and holds for all others ([285](285-layouts-that-depended-on-the-cluster-id.md)).|
|The documents may be longer.|Stands.|

## As strict, or stricter

|what changed|why|
|---|---|
|Tests of the 10 s after which a node was given up, of a closed port as proof of death, and of the places that a fork cost|They expected the bugs. Their successors expect the opposite.|
|Three races of writes in doubt, and one script of retractions in a merge|That mechanism is gone. `races/witnesses.rs` has the races' histories, with reads that must be answered and then stay.|
|The cut is the longest tail in four races and one scenario.|The write was never acknowledged, so either value is right. They still name one exactly.|
|The search plants [ask-witnesses] in place of the rule of doubt, with one more fault.|The old search still runs, and now reads every key within 1 s while nodes are away.|
|The test of a power cut after failures no longer holds the announced moment to 2 s.|It had tried until that held. [A new test](290-a-test-of-the-backups-lag-that-could-not-fail.md) holds 80 moments to it.|
|A laggard's write may never be acknowledged, and compression's count of raw bytes is exact.|Stricter.|
|A flush in a test of torture is repeated until it says OK, `up` gets the default `SIGHUP`, and a torn stripe may show as "corrupt" or "missing".|Only the set-up, or the words of the same failure.|
|Golden files, pinned counts, seeds of planted bugs, and the words of one error|They follow the formats and the code.|

The simulator's excuses for a node that was given up, for the places of a fork after its merge, for "beyond repair" after any flip, and for expired keys in a halt are gone.
It still excuses all lanes of a directory for one spoilt file, any `OOM` but a delete's under `--memory`, and how long keys are out in a storm.

## Three later changes

Another separate review compared these with d1f111d and with the commit before each.

|what changed|verdict|
|---|---|
|With groups, `assert_even` bounded memory in place of the count of lanes, and the known issue of uneven counts was removed.|**Not as strict, and restored.** Neither bound implies the other: with lanes of four slots or five, even memory allows counts that the old bound refused, and some ids have them. Both are now checked, and the known issue and its test are back ([285](285-layouts-that-depended-on-the-cluster-id.md)).|
|24 hosts in four racks, with room to spare, now expect a warning where they expected none.|As strict. It must be the only warning, and name a whole rack, which is tried only if one host and two could be repaired. The warning is true, and 30 hosts in five racks must have none.|
|A controller behind a firewall that rejects may halt stripes in no version, where it might in two.|Stricter. Nothing else in the script changed.|

## The promises

|weaker words|why they stay|
|---|---|
|At 2+2, two failures keep all keys out.|[201](201-a-long-pause-counted-as-a-failure.md) shows that one half must wait. It is a known issue too.|
|Sweeps fail if lanes move.|[215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md). They used to answer wrongly.|
|Over m hosts that are cut off in a congestion are replaced after 30 s.|They never were ([243](243-hosts-cut-off-in-a-congestion.md)). Until then they look like the congestion itself.|
|A lane is not taken back if its tmpfs has no room.|The pages have nowhere to go, and it stays a layer ([204](204-a-full-tmpfs-cost-lanes.md)).|

Three things are still "not covered". [220](220-a-node-that-went-back-to-a-snapshot.md) has the snapshot.
A power cut leaves nothing of a store that acknowledges from memory. And an owner holds the only plain copy of its keys and makes the deltas and checksums, so nobody can contradict one that lies.

## After collections were packed further

The tests of the keyspace, the commands and backups were run with a note of each kind of tree that each made, after 18826ec6 and cba43ab4.

|what changed|verdict|
|---|---|
|More or longer members in the tests of commands, forgeries and golden lanes, in torture and in the seeds|As strict. They still make trees. Torture's 1,050 fields, 550 scores and 1,100 members pass the limits, as do the seeds' 130 names of 64 B.|
|The test of a new field under a slower clock was left at 200 fields.|**Less strict, and restored.** It no longer met a tree, which its rule is for. It now tries both forms.|
|The simulator's scripts keep their short fillers, which are now packed.|**Less strict:** only the seeds make trees. With long fillers, 138 of 139 scripts passed. The other waits for a slow rebuild, of a lane that is then much longer.|
|The warning of `status` is shown with sorted sets, and a known bug with 3,000 ids.|Stands. The old shapes take less than they did, and the assertions are the same.|
|A script of rival checkpoints draws no moment before they are outranked (7712423f).|Stands. The planted manifests are empty, so no restore of those moments can be right. The latest state and later moments are judged as before.|
|A script of old pages allows signs of damage (73fdcc5f).|Stands. It has damaged those pages itself, and still allows no old value. All scripts that put files back now allow those signs.|

## The checker's three mistakes

A separate review checked the changes of [415](415-an-audit-that-came-before-the-scrub.md).

|what changed|verdict|
|---|---|
|The audit before the scrub leaves out parities in which the simulator has flipped a bit.|Stands. Only a scrub mends those, and the simulator's own record names them. Every other parity is compared, and the last audit of each calm compares all. A real tear in a flipped lane would be mended unseen, as in any calm with a scrub.|
|Lanes' files that are overwritten with the same bytes are no failure.|Stricter. The simulator compares every file itself, and the node now has no excuse for dropping a lane. Its test checked only that record, and now also restarts the node.|
|An audit raises the repair rate again.|Right for the seeds, where a paused controller may carry a request out late. **Less strict for four scripts of returns, and restored there.** They audit at a low rate, and a rebuild could have finished in the audit. `the_audit_of_a_script_leaves_the_repair_rate_alone` keeps it so.|

## The audit of bulky keys

After [491](491-one-dead-key-hurried-a-rebuild.md), the audit let keys of 2% of the lane be due before the header's time, where it had let none. A separate review checked it.

**It was twice as loose as the rule, and could still fail for no fault.** A new owner makes no summary until it has surveyed its lane, which may shrink to any part meanwhile: `a_lane_that_shrinks_to_a_third_during_its_survey_passes_the_audit`.
A surveyed lane is now held to the rule's 1%, of its length before the last step of shrinking. So under 1.6 MB no key may be overlooked, as before 491.
The only thing that sets the time during a survey is a write, which `a_bulky_key_that_is_written_before_the_survey_counts_once_it_has_expired` covers.

A third reader found that change (0df16724) stricter for a surveyed lane, but **less strict during a survey, where it checked nothing**. The bound there is now 1% of the greatest length that the lane has had, which is what the rule gives.
Test memories that only wrap another, but for the model's, do not tell that length.

## The recorded check's restarts

A separate review checked 0b1144ce and b88a422b.

|what changed|verdict|
|---|---|
|A host with old files is restarted once `status` calls a directory spoiled.|Right, since [470](470-protected-with-a-lost-state-directory.md) asks that of the operator. The host still counts as destroyed, the 90 s still run, and a kill with no drain is the harder case.|
|Every such host was restarted, whichever one `status` had named.|**Less strict, and tightened.** One that `status` had missed was mended along with the other, which could hide a false `protected`. Only those that it names are now restarted.|
|`old-files` no longer replaced a whole directory, and `old-directory` did nothing else.|**Less strict, and restored.** No episode had the two kinds at once, and old seeds drew other faults. `old-files` has its former draw again.|

With both, three episodes of each passed at cfeef910, from seed 530000.

## Damaged files, and lanes between two reports

A separate review checked 0104c24a ([520](520-a-flip-in-unused-bytes-counted-as-a-failure.md)) and bf5ad024 ([511](511-lanes-between-two-reports.md)).

|what changed|verdict|
|---|---|
|Damage to one file fails one lane or none, where it failed the directory.|Stands. The failures are a subset of the old ones, so fewer losses and refusals are excused, and more lanes must be kept. A status may claim more than before, but only by lanes that the node is now bound to keep. The offsets match the log's layout, and recovery has no say. So one spoilt file now excuses a directory only if its lane has no readable log.|
|Torture's bound on memory also counts the greatest size that a node's lanes had before a change of the map.|**Looser than before for the few seconds around lanes that came and went, and no looser than the promise**, which is of the lanes that a node has. The old check could fail a node that kept it. The limits, the sampling and the window are the same, and the peak earns no surplus. As in every report, an unfinished lane counts at the length that is allocated for it.|
|The failure of seed 146551 is put down to that.|**Likely, and not proved.** The logs have the stand-ins in the very second that was judged, and the excess of 1.7 MiB is less than such lanes took in later runs. But nothing ties the node's address to a stand-in, and its files were not sampled. Other runs reach 94% of the bound, so a real excess is not ruled out.|
|Old files over a node's lanes fail only the lanes that they change (3b11cc3d).|Stands, by a separate review. The failures are a subset of the old ones, and come from the bytes alone. Its test does not show that *every* other lane is kept, which only the search does.|
