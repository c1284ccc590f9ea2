# Operating

> This is a record, as it stood at `75b45f2`. [docs/benchmarks.md](../../docs/benchmarks.md) has the present figures, and the tables in [results/](../results) may have been measured again since.

## What a backup costs

These are from a machine that was busy with other work, so trust CPU time and counts above any speed or latency. [Journal 068](../068-what-a-backup-costs.md) has the conditions,
and `cargo xtask measure backup` is the benchmark for a quiet machine.

| | measured | goal |
|---|---|---|
| CPU, with a directory, at half of Kestrel's rate | 7% and 8% more; 34% when the machine could not keep up | 10% |
| memory | 7 to 8 MB more a node, which is 0.1x for those nodes' 80 MB of data | 0.02x: missed |
| p99 | no rise that the machine's noise did not hide | 1.25 times: not shown |
| restore from a directory, by the clock | 19 to 35 MB/s a node | 200: missed |
| the same, for each second of the event loop's CPU time, which is the limit with cores to spare | 120 to 170 MB with values of 1 KB, 70 MB with values of 100 B, and 270 MB of JSON | |
| restore from an S3 server with 4 cores, from checkpoints | 39 MB/s a node | 200: missed |
| the same from a log alone, with small lanes | 4 MB/s a node; it has since come to take half as many requests | 200: missed |

A log takes a request for each lane and segment, and another for the segment's header unless the node has read that already. So small lanes with a long log are the slowest case for their size.

The rest is arithmetic, for Kestrel's 6 TB in 240 nodes of 80 lanes each.

| | requests to the store | time |
|---|---|---|
| the log | 21 million writes a day, at a segment a second from each node | |
| a checkpoint of everything | 715,000 objects of 8 MiB | |
| restoring the checkpoints | 715,000 reads, or about twice that into another shape | 2.5 minutes at 170 MB/s a node, which is 40 GB/s in all; 11 minutes at 39 MB/s, which is 9.4 GB/s |
| restoring the logs, if every lane is just due for a checkpoint | 183 million reads, for 4,768 segments a lane, and again about twice that into another shape | 3 minutes more if the store serves a million requests a second, and 30 at 100,000 |

## How soon clients recover

| client | settings | after a crash | after a freeze |
|---|---|---|---|
| [redis-py 8.2](../../clients/python/client.py) | `socket_timeout=2`, `socket_connect_timeout=1`, `retry=Retry(ConstantBackoff(0.1), 10)`, `require_full_coverage=False` | 1.2–1.7 s | 2.6–2.9 s |
| [go-redis 9.24](../../clients/go/main.go) | `ReadTimeout` 2 s, `DialTimeout` 1 s, `ClusterStateReloadInterval` 1 s | 0.5–0.7 s | 4.9–6.7 s |
| [valkey-go 1.0](../../clients/valkey-go/main.go) | none | 0.4–1.6 s | 15.7 s |
| [ioredis 6.2](../../clients/node/client.js) | `commandTimeout: 2000`, `connectTimeout: 1000`, `slotsRefreshInterval: 1000` | 0.7–0.9 s | 2.9–3.2 s |
| [node-redis 6.4](../../clients/node/with-node-redis.js) | `topologyRefreshOnReconnectionAttemptStrategy: 100`, `commandOptions: {timeout: 2000, rejectInFlight: true}`, `disableOfflineQueue`, `pingInterval: 1000`, `socket: {connectTimeout: 1000, socketTimeout: 2000, reconnectStrategy: 100}`, and **a new client after a `TimeoutReadError`** | 0.4–0.7 s | 3.0–5.5 s |
| [Jedis 8.0](../../clients/java/WithJedis.java) | socket timeout 2 s, connection timeout 1 s, 5 attempts within 3 s, `topologyRefreshPeriod` 1 s | 0.6–0.7 s | 2.7–2.8 s |
| [Lettuce 7.9](../../clients/java/WithLettuce.java) | `timeout=2s`, connect timeout 1 s, `enablePeriodicRefresh` 1 s, `dynamicRefreshSources(false)` | 0.7–1.0 s | 2.6–2.8 s |
| [Lettuce 6.6](../../clients/java/WithLettuce.java) | the same. **By default it never refreshes its map**, so it keeps dialling a dead node. | 0.8–1.1 s | 2.9–3.7 s |
| [Spring Boot 3.5](../../clients/spring/application.properties), on Lettuce 6.6 | under `spring.data.redis`: `timeout=2s`, `connect-timeout=1s`, `lettuce.cluster.refresh.period=1s`, `lettuce.cluster.refresh.dynamic-refresh-sources=false` | 2.7–5.7 s | 5.2–6.5 s |
| [redis-rs 1.8](../../clients/rust/main.rs), blocking | `response_timeout` 2 s, `connection_timeout` 1 s, `retries(1)`, and **a new connection after any error** | 0.4–0.6 s | 6.3–6.8 s |

The times run from the fault until the client has read, rewritten and reread 200 keys one after another, asking again after any
error. For Spring, each of those is a session, and each write is two web requests and a change of its id. The times are the range of three runs with eight nodes at 4+2, in a debug build on a busy machine, and the victim was the client's
first seed. To repeat them:

```
cargo xtask install
cargo test --test real stock_clients -- --nocapture
```

## Nodes to a host

More nodes on a host give a node no more peers, and spread a host's rebuild wider. The price is that more sets of three hosts share a
stripe, and so lose some keys if all three fail at once. For a pod of 24 hosts at 6+2, as it is formed ([journal/089](../089-few-peers.md)):

| nodes a host | peers a node | hosts that a host's rebuild reads from | the busiest is needed for | sets of three hosts that share a stripe |
|---|---|---|---|---|
| 1 | 8 | 22 | 63% of the lanes | 46% |
| 4 | 8 | 23 | 47% | 92% |

## Huge pages

Leave transparent huge pages at `madvise`, or from Linux 6.18 at `always`. The kernel then collapses most of each large lane that is not in a state directory into
huge pages, which saves up to a tenth of a node's CPU and takes no more memory. That takes hours at its default pace;
`echo 100 > /sys/kernel/mm/transparent_hugepage/khugepaged/scan_sleep_millisecs` makes it minutes. Collapsing a page
can stall the node for a moment: on a virtual machine we have seen tens of milliseconds. `never` forgoes both.

## Strangers

A **stranger** is a connection that has yet to show its credential, or any connection to `--http`.
It takes none of the `--max-clients` places and none of the clients' buffers, so no number of
strangers gets a client refused or closed. Each port bounds its own:

| port | time allowed | that have sent nothing | that have been read | in all |
|---|---|---|---|---|
| a node's `--listen` | 10 s | 1,024, plus the free places | one for each 2 MiB of `--memory`, from 256 to 8,192 | 1/8 of the files, plus the free places |
| a node's `--peer-listen` | 5 s | 1,024 | the same, but 1,024 at most | 1/8 of the files |
| a controller's `--listen` | 5 s | 1,024 | 1,024 | 1/4 of the files |
| `--http` | 10 s | 1,024 | 1,024 | 1/16 of the files |

The files are the process's limit on open files, and no share of them exceeds 8,192. A node reads at
most 24 KiB from a stranger, and answers at most 64 of its requests.

- **At a bound, the address with the most strangers loses one.** An IPv6 /64 counts as one address.
  A process that runs out of files also takes them from strangers.
- **Addresses take turns to be read,** in slices of 0.25 to 2 ms between the process's other work. So
  a flood of TLS hellos delays neither heartbeats nor requests by more than a slice and one signature a port. A node's client port signs on other threads.
- **A wrong password is answered after 0.5 s,** and its connection is not read meanwhile. No other
  connection is slowed, so nobody can get an address locked out.
- **Each kind of warning is logged once a second at most,** with the address that caused it. That for
  wrong passwords also has their count.
