# 077 Counting for dashboards, without a clock

Subject: clients. State: current.

Sample commands' times, rather than read the clock for each.

**Problem.** redis_exporter's dashboards draw hits, misses, expired keys, CPU, traffic, and the calls and time of each command. Redis
reads its clock twice for every command to get the last. Here that would cost as much as the rest of a `GET` in the engine.

| the time of a fast command | against |
|---|---|
| Read the clock for each | The cost. |
| Report 0 | The panel of time by command would show only the rare commands. |
| Divide each turn's time among its commands | It would count the network and the parities, and give `GET` and `SET` the same time. |
| **Time one call in 251, and take it for the rest** | A sample during which the process is preempted counts 251 times. A command shows no time before its 251st call. |

The first draft multiplied the calls by the mean of all samples. That figure can fall, which Prometheus takes for a restart. So each
sample now adds to a total.

A transaction may run several times, to look back or after a page has been decoded. So hits, misses and the calls inside `EXEC` and
scripts are held until the commit, as watches are. A command may look a key up more than once, so a miss is counted by the keyspace
and capped at the command's number of keys.

**Cost.** These counters and the checks for `CLIENT TRACKING` together, by `request_instructions` at a depth of 16:

| | before | after |
|---|---|---|
| `GET` | 5,094 | 5,238 |
| `SET` | 13,133 | 13,305 |
