# 141 Why a return keeps keys out

Subject: rebuilding. State: current.

The wait is the time to fetch the changed pages; nothing was changed.

**Problem.** Giving lanes back to a node that had been away for 5 s kept keys out for 0.3 to 1.5 s with replay logs, and the cause was not found. With layers, writes waited 0.2 to 0.4 s on ten machines ([096](096-layers-on-ten-machines.md)).

A lane takes no request while its holder takes the layers in, and a parity's stripe saves no write. So the wait is the time to fetch the changed pages: their bytes over the returning host's link, or a round trip for each 512 KiB of one lane, whichever is longer.
Ten hosts were measured on one busy machine, with a pause of 5 s. The figures show causes, and are poor as sizes.

| links | longest wait in the return |
|---|---|
| 170 Mbit/s, at a twentieth of Kestrel's load | 0.50, 0.53, 0.58 s |
| The same, with [one window](136-one-window-steered-by-delay.md) for the rebuild | 0.40, 0.41 s |
| The same load with the rebuild stopped, and 3.4 Gbit/s to the returning host | 0.07, 0.07, 0.09 s |
| No limit, 10 ms between nodes, and 10,000 requests a second for each host | 0.31, 0.30 s |
| The same, with replies of 2 MiB | 0.23, 0.23 s |

The 8 MiB that a node is given at a time take 0.39 s at 170 Mbit/s. The thin benchmark does not scale that amount down with its links, and so overstates this wait.

| option | verdict |
|---|---|
| Replies of 2 MiB | Tried, and not kept. It saves a quarter where round trips are the limit. But a stripe that is short calls every layer back at once, and an heir would then queue four times as much. |
| Less than 8 MiB at a time | It helps only on links of under about 1 Gbit/s, and delays the end of a return on all. |
| Copy the pages while the heir still serves, and freeze it only for the rest | It would remove the wait, as in the migration of a virtual machine. But a layer that changes while it is being taken in breaks the rule on which a return's safety rests. Not built. |

**Result.** Nothing was changed. The wait is shorter than that of the failover before it.
