# 2150 A guard needs a fault

Subject: clients. State: current. Replaces: 1640, 1900, 1906.

A guard against late and repeated writes acts only where the node has itself seen a fault, and the withheld acknowledgement is deleted.

**The problem.** Three rounds of fixes had each added a guess about what a client meant by closing. A test by someone who did not write them tried healthy clients with no fault at all. Valkey harmed none of these.

|what a client does|0.3.0|now|by which change|
|---|---|---|---|
|writes a shared key after a silence|about 5 ms added|0|no withheld acknowledgement|
|closes unread 2 to 8 ms after a write|23 of 600 dropped|0|the same|
|closes unread behind a lock|5 of 5 dropped|0|[2151](2151-writes-behind-a-lock-run-in-order.md)|
|writes and closes, naming itself redis-py|128 of 200 dropped|0|hashes need a fault|
|repeats a cancelled call|100 of 100 refused|0|the same|
|sends `MULTI` after another ioredis has exited|5 of 5 refused|0|marks need a fault|
|writes and closes 0.3 s after an outage|50 of 50 dropped|0|[2152](2152-when-a-path-is-seen-to-work.md)|

## Options

|option|result|
|---|---|
|Mend each case.|That is how the guards grew. [1900](1900-a-late-close-shows-in-its-header.md) was such a mend, and bred two more.|
|Delete every guard.|A prototype had no harm in calm. But it doubled or undid 98 writes in three cuts of the clients and 82 in eight short outages, where 0.3.0 had none.|
|**Keep each guard, behind one test of evidence.**|Chosen.|

## The rule

A connection has *seen a fault* if its client hangs up while the path is suspect, or after a request has gone unanswered for 0.2 s. A wait that needs no fault does not count: a lock, the client's own long request, or a blocking command. `CLIENT PAUSE` counts, since Redis drops such requests too.
Only then, or if the node ends the connection itself, are the hashes of its writes kept and the marks of its watches lost.

**A wrong first guess** was to use the flag that already said "may have given up". The driver sets that for every connection that closes 0.2 s after its last request, because unread input may lie behind the close. An idle ioredis that exited would still have lost its mark. The evidence needs an unanswered request, or input that turns up behind the close.

## In faults

These are calls that ran twice or were undone, with go-redis, redis-py and ioredis at their defaults, and 20 callers each on the failing node. Counts are bursty. No watch was lost in any run.

|fault, and how many|0.3.0|now|Valkey|
|---|---|---|---|
|`kill -9`, 5|36|13|0|
|5 s pause, 5|5|0|19|
|8 s partition, 5|17|9|164|
|planned restart, 5|0|0|0|
|clients alone cut off for 8 s, 3|0|0|96|
|outages of 1.2 to 3 s, 8, with 0.3.0's guide for redis-py|0|0|77|

## What is given up

- A write that an outage of under about a second has held up runs late, as in Redis, unless copies of it arrive. A close with a reset prevents that.
- A reset with no other sign loses a watch in silence, as in Redis. A program that exits with a reply unread sends the same packet.
- A library that sends a call again at once after cancelling it, or after timing out behind a lock, has it run twice, as in Redis.

Tickets cure all three exactly.

## The list of waiters

A connection under test waited on lane 0 of stripe 0, "since a timer wakes every lane's waiters". A node that did not hold that lane never emptied the list, so each timer woke every connection that had ever been tested. Waits for a pause, a lock or the map use the same lane. Waking all now empties the lists.
