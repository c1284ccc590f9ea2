# 1095 A user's round of moves, libraries and Kubernetes

Subject: testing. State: current.

The newest Redis and Valkey move in and back, the 17 uses of libraries that we set out to gain all work, and the container image has still not been built.

All of this was run once, by the author of the latest changes, with development builds from 7bb90bba to a30aa584.

| what | how | outcome |
|---|---|---|
| Redis 8.12.2 and Valkey 9.2.2, which [890](890-the-versions-of-rdb.md) lacked | Built from their sources. RDB files, `DUMP` and `RESTORE`, an export, and a live move of every type in and back. | No key differed. Writes paused for 0.07 to 0.09 s. |
| Redisson's lock, semaphore and local cache, Spring's indexed sessions, socket.io, Colyseus and BullMQ | The suite's tests, through two deaths. | They pass. |
| Django's cache, django-redis, Flask-Session and scs | Through a gateway, in calm. | They work. |
| Redisson's transaction, `compute` and list, `limits`, python-redis-lock, and events of expiry | In calm. | They work. An expiry was announced 0.1 s late. |
| The Helm chart | `helm lint --strict`, and its trial on the control plane of Kubernetes 1.34. | An update took 43 s. All pods were back at new addresses in 7 s, with every key. |
| `cargo install --locked --git` | From a `file:` URL, with `PROTOC`, `CMAKE` and `CXX` naming no program. | It built, and that program ran the imports of [1094](1094-the-speed-of-imports-and-gateways.md). |
| The Dockerfile | No container engine could run. | **Not built.** |

The survey in which 46 of 65 uses worked left no script, so it could not be repeated. With these 17 that would be 63, if none of the 46 has broken.

## Valkey's own tests

Those of 9.1 ran through a proxy that gives every key one hash tag, and answers their settings of encodings itself.

| file | pass | those that fail ask for |
|---|---:|---|
| `list` and `list-2` | 250 | the count of changes, `CONFIG RESETSTAT`, and paused clients among the blocked |
| `stream` and `stream-cgroups` | 126 | trims by Valkey's own nodes, and `CONFIG RESETSTAT` |
| `pubsub` | 34 | |
| `hyperloglog` | 18 | `PFDEBUG`, `PFSELFTEST`, and [a count that is cached in the string](1004-hyperloglogs.md) |

`pubsubshard` ran no test in that mode.
