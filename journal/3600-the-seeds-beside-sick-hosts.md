# 3600 The seeds beside sick hosts

Subject: failures. State: current. Kind: bug.

Seeds that failed beside a sick host had seven causes. Four were bugs and are mended, and three remain as known issues, of which the check now excuses two.

## How they were found

Of the first 2,500 seeds, three failed, all in the audit of sick hosts. Only about one seed in twelve has that audit, so a sweep of those alone covered the next 17,000, and eleven failed. None lost a write or gave a wrong answer.

|seeds|cause|mend|
|---|---|---|
|1040|A move had ended 3 s before the host turned slow. The roll call's repair was joined to that move's run, so the lateness seemed to have begun during a transfer, which excused it for as long as roll calls kept the run going.|An absence in a whole pod begins a run of its own.|
|11219, 17160|A host with six or eight nodes was released while it was still slow. Every peer pings all of them, so they were its median peer, and set the deadline.|The peers on probation count as one.|
|11219, on another build|A host was released while the map still called it away, and named again 24 ms later for that same absence, as a relapse on parole.|No release until it is up.|
|19241|A host's first probation lasted 64 s, because another host had relapsed on parole, which counted as three for the whole pod.|It lengthens only its own stay. A host that is sick only under load now stays 32 s three times before that doubles, which is two more trials.|
|2250, 2471 and six more|The trial of a host that is sick only under load.|The check, below.|
|8698|A lossy host came back from an absence, and a planned move to it began at once, which excused it.|None. It is [a known issue](../docs/known-issues.md#some-slow-hosts-are-put-aside-late-or-never).|
|15965, and later 1000000000091|A lane that moves off a sick host waits for that host's handover, 0.45 s in the second seed. The check counted those writes as another host's.|The check counts the lane as the sick host's until its first saved write, and for 0.6 s at most. Not to wait would refuse the writes in flight.|

Each mend has a test that fails without it.

## The trial

A host under a quota of CPU is well as soon as it has no lanes. Only lanes can show that it is still sick, and the promise says that a host gets them back once it is well. The trial takes about 0.6 s, and falls into the watched 2.5 s. Where every write needs that host, that is 6 to 15% of them.

|option|verdict|
|---|---|
|Name a host on parole at its first stop.|By reasoning, two stops pass before the map changes, which is still over a twentieth. And any hiccup of a healed host would cost it 32 s.|
|Give it data lanes first.|A host with only parity nodes has none to get.|
|Let the first stay last 16 s.|The seeds would pass, only because the trial would come after the watch. It would cost as much, and every short spell would keep its pod without roll calls for longer.|
|**The check knows of the trial.**|The host turns slow anew, for which the promise allows 5 s. The check allows 1.5 s from the first stop, and then watches a whole further span in which nothing is excused.|

Before, no seed looked at what follows a trial.

A second reader found my first version looser: it excused every late write of those 1.5 s, and changed the scripts' counts too. Now only the seeds excuse anything, and only the writes of a stripe whose sick holders are all on trial, or of the lane that is handed over. That is still looser than the old check, so both cases are known issues, with tests.

## What was not built for 8698

To cancel the moves to a suspect would free the writes at once. But a sound host on a thin link is late because of its moves, and each would be cancelled for ever, unless that were rationed too.
To count a few stray misses as the beginning of a doubt would name the receiver of every growth on noisy machines.

## The promises on slow hosts

Release 0.3.0 promised that a slow host holds no lanes. For parities that still holds as soon as it is named. For a large host's data lanes it cannot hold together with "a large host that is only briefly late costs no rebuild": nobody knows when it is named whether the lateness will be brief, and [3100](3100-a-cure-no-dearer-than-the-illness.md) has the price of guessing wrong.
