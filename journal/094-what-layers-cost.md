# 094 What layers cost

Subject: rebuilding. State: current.

Four lanes share a node's window of spans. Fills against folds, and the time to heal a pause or a restart.

**Problem.** With [layers](093-layers.md), owners no longer push *folds* to a new parity. It asks for pages, and fills itself by the scrub's method. That was not to be slower or dearer than folds (75b45f2),
and the first runs said that it was: 0.76, 0.46 and 0.69 s to rebuild a node, against 0.44, 0.48 and 0.53 s.

Part of that was noise, since on a virtual machine the same build's runs differ by up to twice. So from then on the builds' clusters stood side by side, and took turns.

## Causes

- **One lane took a node's whole window of spans.** Folds came over every link at once. A fill asked only one lane's sources, and the copy of a data lane has just one. So a new host was filled at one sender's rate limit.
  Four lanes now share the window, and the first takes what they leave. Decodes follow the same rule.
- **Nothing was faulted in ahead,** unless there was a state directory. The lane grew only as it was filled, so the prefault thread had no pages to work on. A profile by thread showed it idle.
- The prefetch ahead of the checksums ([087](087-what-a-rebuild-costs.md)) had gone with the folds. It is back, though its gain alone is within the noise.

| also tried | result |
|---|---|
| Sharing the window among moves alone, or among parities alone | No better than one rule for all lanes. |
| A window of 32 spans, rather than 16 | On loopback it beats folds: 0.39 s against 0.47 s. Behind thin links it took 23.7, 24.5 and 22.6 s, where 16 took 17.5, 16.8 and 20.6 s; and on another machine 19.8 to 21.8 s, where folds took 16.1 to 18.1 s. Links are the usual limit, so 16 stays. |
| A window of 64 | No better than 32. |
| Copying a finished span into the lane, rather than adding it, and not populating what has been prefaulted | 0.39 s either way, and 2% less CPU, which is within the noise. |
| Leaving the allocation of a file's pages to the prefault thread | 0.41 s against 0.39 s. |

**Wrong guesses.** That the scratch, the second pass over each span or the commit for each span would show. Arithmetic is 5.5% of the samples with folds and 5.8% with fills, and copies are 9.7% and 9.2%.

## A death, and a new host

Eight nodes at 4+2 hold 2.5 million keys on a quiet virtual machine of 8 cores, with no clients. One is killed and rebuilt. Then it joins empty, and takes its 120 lanes by planned moves.
Each is timed from the raising of the repair rate. CPU is that of all nodes. A cell has the median and the range of eight alternate runs, or of four at 128 MiB/s.

| | | folds, 75b45f2 | the first fill | now, a13f0b9 |
|---|---|---|---|---|
| death | seconds | 0.48 (0.41–0.93) | 0.51 (0.45–0.88) | 0.60 (0.39–0.83) |
| | CPU seconds | 2.67 (2.37–3.34) | 2.54 (2.25–3.23) | 2.71 (2.15–3.13) |
| death, state directories | seconds | 0.55 (0.49–1.10) | 0.60 (0.57–1.04) | 0.64 (0.58–0.68) |
| | CPU seconds | 3.19 (2.99–5.38) | 3.19 (3.07–4.02) | 3.10 (2.94–3.25) |
| death, 128 MiB/s | seconds | 2.62 (2.42–2.72) | 2.66 (2.42–2.69) | 2.75 (2.46–2.87) |
| | CPU seconds | 5.75 (5.15–6.36) | 5.21 (4.45–5.65) | 4.67 (4.62–4.92) |
| new host | seconds | 1.17 (0.94–1.54) | 1.22 (1.00–2.15) | 1.15 (1.02–2.05) |
| | CPU seconds | 2.05 (1.58–2.56) | 2.05 (1.68–3.17) | 2.03 (1.71–3.21) |
| new host, state directories | seconds | 1.29 (1.18–1.86) | 1.39 (1.29–2.17) | 1.38 (1.27–1.61) |
| | CPU seconds | 2.31 (2.18–3.08) | 2.62 (2.45–3.64) | 2.68 (2.40–2.77) |
| new host, 128 MiB/s | seconds | 3.05 (2.84–3.18) | 3.73 (3.47–4.04) | **2.36** (2.29–2.45) |
| | CPU seconds | 3.42 (3.11–3.51) | 3.66 (3.17–4.51) | 2.74 (2.64–3.10) |

The last four runs of the first row were slow for every build. Eight earlier runs, of a prototype that also copied its spans, gave 0.44 s and 2.29 CPU seconds, against 0.43 s and 2.48 for folds.

Behind [thin links](102-the-stores-own-traffic.md), under load, with `cargo xtask measure thin/death` on the same kind of machine. No answer was wrong.

| five alternate runs | folds | now |
|---|---|---|
| protected again, seconds | 17.3, 20.0, 19.8, 22.7, 17.7 | 19.2, 23.5, 19.0, 22.1, 18.2 |
| longest wait of a key, seconds | 1.06, 1.08, 1.39, 1.12, 1.29 | 1.28, 1.39, 1.36, 1.36, 1.43 |

**Result.** A death's rebuild costs no more CPU than it did. Where a rate limit or the links set the pace, it takes about as long, and a new host fills sooner under a rate limit. Three things **miss** the goal of being no worse:

- Where only the CPU sets the pace, a rebuild takes up to a quarter longer. A window that grew with the rate of delivery might have the gain of 32 spans without its price. That was not built.
- With state directories and no limit, a new host costs 16% more CPU. The cause was not found.
- The longest wait after a silent death is about 0.2 s longer. The likely cause is that no node is replaced early any more ([100](100-the-plain-policy.md)).

## A pause and a restart

The same cluster, with state directories, 30,000 requests a second and a repair rate of 4 MiB/s, so that no rebuild can finish first. Seconds from the waking or the start until `status` says protected, in six alternate runs.
After a start it was first asked at 0.1 s. The first three runs of layers had the first fill. No answer was wrong.

| | replay logs, 75b45f2 | layers |
|---|---|---|
| a pause of 5 s | 1.45, 1.65, 1.39, 1.29, 1.21, 1.51 | 0.20, 0.20, 0.21, 0.21, 0.22, 0.13 |
| `kill -9`, and a start after 5 s | 0.78, 0.65, 0.85, 0.78, 0.71, 1.22 | 0.11, 0.13, 0.11, 0.11, 0.14, 0.11 |
| `kill -9`, and a start at once | 0.14 each time | 0.11 each time |
| requests that the client gave up at a node that was replaced | 849, 870, 881, 923, 841, 867 | 2,952, 2,265, 2,560, 2,945, 2,664, 2,652 |
