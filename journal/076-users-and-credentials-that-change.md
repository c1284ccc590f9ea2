# 076 Users, and credentials that change while serving

Subject: security. State: current.

Users and credentials come from files that are reloaded.

**Problem.** There was one password, so every game server could `FLUSHALL`. Credentials were read at start, and the secret had to be the
same everywhere, so a leaked one could be replaced only by stopping the cluster.

## Where users live

| | for | against |
|---|---|---|
| In the map | One copy, and `ACL SETUSER` would work. | Hashes of passwords in etcd and in every state directory, and a client's command that changes the map. |
| **In a file at each node** | Redis's format, and the same means of delivery as the other credentials. | Nothing checks that the nodes agree. |

Only the file was built. Categories follow from a command's flags and group, so a new command needs no declaration unless it is
dangerous. A test compares them with Redis's. It found that `RESTORE` and `RESTORE-ASKING` lacked `@dangerous`, minutes after they were added.

Redis knows for each key of each command whether it is read or written. We know that only for the command, so a write needs both
rights to all its keys, and `%W~` is refused rather than given a meaning of its own.

Two things differ from Redis on purpose. A file that does not mention `default` turns it off, where Redis leaves it open to all. And an
`EXEC` that has lost a right runs nothing, where Redis runs the rest.

With one password, a client that had authenticated had nothing left to guess, so its wrong passwords were not delayed. With several users
it has, and one `EXEC` can hold thousands of `AUTH`s. So after the tenth wrong one nothing is accepted, and the connection is closed.

The check first cost a `GET` 60 instructions even for the default user, mostly in a call that was not inlined. Testing one flag before
the call took 65 off again.

## How files are reloaded

A signal or a command would have to reach every process, and a secret that is mounted into a container changes with neither. So a
thread polls the files, and acts on contents that it has seen twice.

## The secret

The file may have several lines. A process dials with the first, and a listener tries each against the dialer's proof. The dialer
already proved first, so no message changed, and a stranger still learns nothing.

Connections last for months, so a change would be of little use against a leak if those that the old secret had opened stayed. Each
connection remembers its secret, and is closed when that leaves the file. So the last step closes every link of the cluster within a
second. Links resend what was lost. In three runs with nine nodes under load, no node was evicted and no write's outcome was left
unknown. A node that is left with only the old secret is evicted.
