# 2022 Writes that outlasted a slow rebuild

Subject: testing. Kind: bug. State: current.

The tests of a nearly full cluster beside a returning parity node raced their own writes against a rebuild, and now hold that rebuild once it is half done.

**Who found it.** The fixer of the checks (a model), as the last of the four failures in [1762](1762-four-ways-for-one-test-to-fail.md).

**How it showed.** On starved cores, `a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back` ended with "no lane was taken back".

**Cause.** The rebuild goes by the clock, at 128 KiB a second, and the test's writes go by the CPU. With the writer slowed down, the controller logged "protected again after 126.59s", and the node returned after 248 s, to find that it had been dropped.
The cluster did right. The test had not set up the scene that it judges.

**Fix.** The test reads the status after each hundredth of its writes. If half of the rebuild is done, it all but stops the rebuild until the node is back. A run that takes under a minute for those writes is as before.
Its writes, faults and checks are unchanged.

|test|how it was starved|result|
|---|---|---|
|old|two runs on one core|both passed, in 165 s|
|old|three runs on one core, beside another test and three busy loops|all passed, in 720 s|
|old|the writer gets a thirtieth of the time, for the first 200 s of the pause|failed|
|new|the same|passed|

**Wrong guess.** We expected seven programs on one core to show it. No other way to fail showed there either.

**A flaw of the fix.** Its first form set the rate again in every run, straight after the restart. That failed once, by asking a node that did not listen yet. It now does so only after a hold, and waits for an answer.
