# 026 Pacing a rebuild, and the width of a pod

Subject: rebuilding. State: replaced in part by 035.

Pace a rebuild at its senders, and give a pod 24 hosts.

> **Replaced in part by [035](035-windows-that-follow-the-path.md):** the fixed windows.

**Problem.** A rebuild reads k times what was lost. Done as fast as possible it delays every write, since it shares their
links; done slowly it leaves stripes without slack.

**Decision.** Pace at the sender, where the pages are. An owner answers a background question only while that link has under
128 KiB unacknowledged, the turn has sent under 128 KiB, and the node's rate limit allows. That costs the protocol nothing,
because a scratch follows a lane until its answer comes, however late. Every node takes stripes in the same order, least
slack first, so that they finish stripes one after another rather than all at the end. No other scheme was built.

**Pod width**, with 0.5 GB raw a node on one machine, three runs each (`cargo xtask measure rebuild`):

| nodes in the pod | 7 | 12 | 24 | 48 |
|---|---|---|---|---|
| seconds to full protection | 1.8-2.1 | 1.6-1.9 | 1.0 | 1.8-2.0 |

The model of `004` has the time falling as 1/n. It halves from 7 to 24, and then rises. The 48 nodes shared 16 cores,
so that says nothing of 48 machines; and 7 has one heir, where 12 has eleven, yet they differ little, which we have not
explained. Wider pods also cost throughput (`023`). Pods stay at 24.

**Wrong guesses.**

- That the outage is the takeover. New owners serve within half a second, but a connection's requests run in order, and each
  cold key took three or four decodes in a row. A backlog grew for seconds. Now the 256 requests behind a waiting one send
  for their pages too. On separate machines the longest read fell from 5.8 s to 1.4 s (`021`). On one machine it made no
  difference that shows: the longest read after a kill was 0.33-0.55 s at the baseline, `8b8ce71`, and 0.36-0.75 s after, at a noisier hour.
- That the slow scrub was too slight to matter. At a low rate limit its questions took all the bandwidth, and a rebuild never
  ended (`020`). They now go last.

**Left open.** A new owner outwaits a whole lease before it writes, even when the old one is proven dead, because a refused
port is no proof that leases can rest on. That is 350 ms of every write outage. (`033` to `035` take up what this entry left.)
