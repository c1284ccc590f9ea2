# 1101 A reader follows the manual

Subject: operating. State: current.

A cluster was deployed, broken, upgraded and given another code from the guides alone; no write was lost, one step of the upgrade was harmful, and several steps were missing.

**Problem.** The guides of [1100](1100-a-manual-by-task.md) had been tried only by their author, with one controller. This trial was made by a model that had read the guides and the files in `deploy/`, and no source.

## The setting

Ten servers of two nodes, three controllers and an etcd of three members ran in one network namespace of a shared machine. Each had a loopback address and a name, and each server a `hostname` of its own.
They had the guide's credentials, TLS to etcd, five racks, state directories, 256 MiB for each node, and a backup in a directory. The program was a release build from shortly after 4f437a59, and the data was at most 37,000 keys.

The units' commands were typed by hand, as root. So the package, systemd, a bucket and real networks were not tried.

## What worked

Each step ran once. The client was the guide's first program, which wrote about 200 new keys a second, and then read every acknowledged one back.

|step|acknowledged writes|errors|wrong or missing|longest write|
|---|---|---|---|---|
|A server is killed, and its state directory removed.|2,338|0|0|0.14 s|
|Another joins, and the code goes from 6+2 to 8+2.|3,745|0|0|0.09 s|
|Every node loses its memory, and `restore --lost` follows.|those 3,745||0||
|A cluster of 0.1.0 is upgraded, and then goes to 4+2.|698||0||
|A server is restarted, and then etcd is emptied.|1,992|0|0|0.13 s|

## What was wrong in the guides

|where|what happened|now|
|---|---|---|
|the upgrade, step 1|It had `-clusterscan` added to the ACL file while 0.1.0 still ran. A node of 0.1.0 does not start with that file. So one that crashed meanwhile would have stayed down, and so would all after a rollback.|The rule is added once the old nodes have stopped.|
|the upgrade, step 3|From here on `status` fails, since the new program cannot talk to the old cluster. No step checked the result.|Both are said.|
|deploying, step 3|The settings name three files for etcd, which no step installed.|It does.|
|deploying, step 7|`status` said `degraded`, and "one more failure could lose data", when it was typed straight after `init`.|A table says what each other outcome means.|
|deploying, step 4|It asked for four racks, with which ten servers cannot repair every two deaths. Nothing said how a service gets a bucket's credentials.|Both are said.|
|growing|Its commands had `--at` and no credentials, so they fail on a deployed cluster. `set code 8+2` on ten hosts left no spare host, which only `status` then said.|They use the settings, and the page warns of that.|
|the runbook|Its `redis-cli` lines fail with TLS. Short names such as `cache7` match neither the certificate nor the map.|Both are said.|

## What was wrong in the product

- **`status` called a node of an empty cluster 100% full.** Every node with no parity lane reported that, and the others 2% or 3%. Such a node's limit on parity is zero, and a limit of zero counted as reached. It no longer does while the node holds no parity.
- **`--advertise-host` does not name the peers' port if that listens on one address.** The guide's certificate has only names. So the cluster formed, and every stripe halted. `status` advised restarts and `accept-loss`, and only the nodes' logs named the certificate.
  The packaged unit listens on all addresses, and is not affected. The guide now says so.

## The promises

The page was compared with those of 9f517f96 and of 0.1.0. The rewrite had made promise 5 stronger by accident: its four conditions stood beside the ratio alone, and the exact bound held "at any size".
But that bound, too, needs 20 s after keys are deleted, and its figure for lanes needs keys that are spread. The conditions cover both again.

The page also said that smaller nodes stay under 1.7x. Only nodes of 250 MB at 4+2 have been measured ([1051](1051-a-small-node-with-a-backup.md)), and far smaller ones cannot, since a process takes about 19 MiB.

Promises 2 and 9 read weaker in the two ways that 1100 names. No other promise had changed in strength.
