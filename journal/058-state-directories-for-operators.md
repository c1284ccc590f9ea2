# 058 State directories, for operators

Subject: failures. State: current.

Count the files once, say when a node is safe to stop, and exit at once on `SIGTERM`.

**Problem.** Lanes in files change what a node's memory is, and a restart is now routine, so a script must know when it may do the next.

## Counting the files once

The kernel counts a mapped tmpfs page as a process's own only after that process has touched it. So a restarted node
would report almost nothing, and adding the files to the usual figure would count a warm node twice. A node now reports
its anonymous and ordinary file pages, plus the blocks of its lanes' files.

It counts those blocks as it allocates and frees them. Listing the directory every second was the alternative. That was not
built: it is three system calls for each lane on the event loop, and misses a file that has been removed but is still mapped.

Seven nodes at 4+2 with 3.07 GiB of raw data, on a tmpfs of their own:

| | the nodes' count | `df` |
|---|---|---|
| loaded | 5,196,955,648 | 5,197,000,704 |
| after a node was restarted under load | 5,208,195,072 | 5,208,207,360 |
| after every process was restarted | 5,162,778,624 | 5,162,823,680 |

The rest is the identity files and the map. For `--memory`, the larger of the lanes' reservations and their files counts.

A directory that is not on a tmpfs is refused, and not merely warned about. Besides stalling on write-back, it would put every
key on a disk, and the check for copies relies on inode numbers never being reused.

## When it is safe to stop a node

`protected` is not enough, for three reasons. A controller believes in a frozen node for 300 ms. A small node is rebuilt
before it has restarted. And whether lanes are restorable is known only from stats, which are a second old.

A controller could have asked every node afresh, with a new message and a timeout. Instead `safe-to-stop` watches the
ordinary status for 500 ms, and until the named nodes have sent new stats. That needs nothing new in the protocol, and costs half a second
to a second for each answer.

## SIGTERM

A node already exited at once, but unmapped its lanes before it closed its sockets, so it looked silent meanwhile. With 0.7 GiB
of lanes, a client's connection closed after 62 ms, and now after 0.6 ms (one run each).

## What was wrong

`up --state-dir` was expected to need only flags. But a restarted controller waits to hear from most members before it
changes the map, and restarted nodes are not members.

- With fixed peer ports, every old member was proven dead by its successor, which ended the wait. With ports that the system
  chooses, none was. For nodes that keep lanes, the same host and client address is now proof too.
- If one machine had really died, it was neither heard nor proven dead, and the controller waited for it for ever. A restarted
  node now counts in place of the member whose lanes it has kept, if no member is left to ask.
