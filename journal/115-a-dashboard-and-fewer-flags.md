# 115 A dashboard that is tested, and the flags that could go

Subject: operating. State: current.

Each query is put to a real Prometheus through failures; few flags could be worked out.

**The dashboard.** A query with a wrong name or label is no error to Prometheus: the panel is empty, and is found so during the first outage. Checking that the names exist would not catch a wrong label or a wrong sum either.
So a test starts a real Prometheus beside a loaded cluster, and waits for each panel to show what is true: in calm, with every node paused, after a death, after the repair, and after a loss. It fails if nothing is expected of some query.
Grafana itself is not run, so the layout and the colours are untested.

Every controller reports the whole cluster, so each query must choose among them. It takes the one that knows most: the highest slack, the most refused slots, and `unknown` only if all say so. The alerts used to fire only when all
controllers agreed, since a cut-off one cried loss. Now that it [says `unknown`](113-a-status-that-says-only-what-it-knows.md), that rule would have let it hide a real loss, so they choose likewise.

**The flags.** We went through all of them for values that the program could work out. Few were.

| flag | |
|---|---|
| `--pod-hosts` | Gone. It is 24, as [measured](026-pacing-a-rebuild.md), or twice a stripe's width. Controllers that were given different ones could also have disagreed about splitting a pod. |
| `bench --timeline` | Gone. Giving `--interval` says as much. |
| `--acl-file`, `--tls-client-ca`, `--insecure` | Gone from `estimate` and the operator's commands, which do not listen, and ignored them. |
| `--controller`, for an operator | No longer needed beside `--config`. |
| `--max-clients` | Kept. The limit on open files bounds it already, but each client takes memory, and only the operator knows how many should be afforded. |
| `--etcd-keep-history` | Kept. Other keys in etcd show that it is shared, but two clusters that each left compaction to the other would fill it. |
| `--peer-advertise`, `--http-host`, `--advertise-host`, `--staging`, `--nodes`, `--total-memory` | Kept. Each has a default that is worked out, and is for networks and machines where that is wrong. |

One was added, `--backup-log-retention` ([114](114-a-backup-that-is-thinned.md)): a quiet cluster can afford every moment of a week, and Kestrel cannot.
