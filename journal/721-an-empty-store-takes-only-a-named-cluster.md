# 721 An empty store takes only a named cluster

Subject: map. State: current. Replaces: 219.

A controller with no map takes only the cluster that `--cluster`, its store or its members file names, and forms a new one only on an operator's word and with no trace of another.

## The problem

Entry 219 left two ways for every saved key to read "not found", once a controller had lost both its store and its members file. Each had a `known_bug_` test.

1. With `--nodes`, it formed a cluster of fresh nodes beside members that were paused or cut off. It did so even with the file, if a firewall made the members' ports seem closed.
2. With no `--cluster`, it took whichever cluster had half of its nodes calling.

## Taking a map

Counting callers was a guess, so it is deleted, with the offered maps that it needed. The members file now names its cluster as `--cluster` does, and one node of that cluster is enough.
With no name the controller waits. Its log and `status` name the cluster that calls, and the flag to give. Clients are served meanwhile.

Entry 219 tried this and took it out, because a controller that has lost everything then repairs nothing until an operator comes. That is a cost in time, and the guess was a cost in answers.
A members file that cannot be read used to be ignored. It shows that there was a cluster, so it now stops a new one.

## Forming a cluster

A controller that has lost everything sees exactly what it sees at a first start. So forming takes an operator's word, and the question is where `--nodes` can count as one.

|option|verdict|
|---|---|
|Delete `--nodes`.|It breaks every script that starts a trial, and gains nothing on one machine. A script would call `init` at each start instead, with the same effect.|
|Allow it only on loopback, or only without state directories.|It breaks trials across network namespaces, and those of restarts. And paused members on loopback would still be passed over.|
|Let it lapse some minutes after the start.|A restart renews it, and a restart is when the harm happens.|
|Write a third record somewhere else.|One more file that can be lost, and a stale one holds up the next trial.|
|**Ignore it in a deployment, and on one machine look for the nodes.**|Chosen.|

- **A deployment** is a controller that does not listen on loopback, and has a file of settings or got `nodes` from the environment. It logs that it ignores the setting. It does not exit, since an upgrade must not take away a working controller. The packaged unit always has `--config`.
- **On one machine** each node holds an abstract Unix socket that names its controller. The kernel lists it exactly while the process lives, paused or behind a firewall, so this record can be neither lost nor stale. No cluster forms while k such nodes are unheard, not even on `init`. Fewer cannot hold a stripe, and a stray must not hold up the next trial.
- **A members file** now stops `init` as well as `--nodes`, until it is removed. A closed port on another machine proves nothing, so those are no longer tried. Only a record of nodes on loopback with no state directories lapses when their ports close.
- **Among several controllers**, `init` goes to one that names a cluster, if any that answers does. A newly added controller has no record, and must not be the way round the others' (`init_forms_no_cluster_while_any_controller_names_another`).

Looking for the paused nodes' half-closed TCP connections was considered first. A controller that dies with unread bytes resets them, and they then leave no trace.

## What is left

`init` is the operator's word, and so is `--nodes` typed on a bare command line across machines. If the store and the members file are both lost, there is no `--cluster`, and no member can be heard, that word forms a new cluster.
Nothing could tell that it was mistaken. The old members keep their keys, and `status` says how to go back to them as soon as they call.

## Tests

Scripted: `a_controller_forms_no_cluster_beside_members_that_it_cannot_hear` and `a_controller_that_names_no_cluster_takes_none_that_calls_first`, which were the two known bugs. The first now plays a deployed controller and a trial on one machine, in place of a bare `--nodes`.
Also `no_cluster_forms_in_the_place_of_recorded_members_until_the_record_is_removed` and `no_cluster_forms_beside_a_record_that_cannot_be_read`.

On real processes: `a_controller_that_has_lost_its_members_file_too_waits_until_its_cluster_is_named` and `a_deployed_controller_forms_no_cluster_unasked_whatever_its_settings_say`. Both fail against the binary of 0.1.0, and the two former known bugs fail with their rules planted away.

Five older scripts had a controller take its cluster back with no name. They now give it one, and check the same outcome. The simulator's controllers now have a members file.
