# 2400 A long script runs on a fork of its lane

Subject: clients. State: current.

A script or a transaction that passes a limit of one turn runs again in a coroutine, on a private copy of its lane, and commits through a journal in the lane's own bytes.

## The problem

A request was rolled back at 25 ms. Libraries clear a backlog in one script, so a backlog that was too long for that never shrank. Redisson's limiter failed 21 of 21 calls after 20,000 permits had lapsed, and BullMQ failed 250 of 250 jobs once 10,000 had finished.

Time was only the first of four limits in the way. A request could also change only 3 MiB, hold 32 MiB of Lua values with no collector, and take a 64th of the memory as scratch space.

There are three separate questions: how to suspend the work, what it works on meanwhile, and how to commit more than one delta can carry.

## Suspending

|option|verdict|
|---|---|
|Raise the limit|A turn of 100 ms has a roll call replace the node's parities.|
|Run the script again from its start in each slice, replaying its calls' replies|Quadratic, and no help with time spent in Lua.|
|An interpreter that can return in the middle|Calls between Lua functions do not recurse, but `pcall`, `sort`, `gsub` and metamethods do. It could not stop inside a command, so each large command would need a state machine, as `long_request` has for a third of them.|
|A thread|It ends determinism, and the simulator with it.|
|**A stackful coroutine** (`corosensei`)|Every loop already charges a meter, so the meter suspends. No command had to change for that. It costs one `unsafe` line.|

A suspended stack cannot borrow the node. So the coroutine owns everything that a transaction borrows, and asks for the rest by an *errand*.

## What it works on

|option|verdict|
|---|---|
|The lane itself, with an undo log|Each type needs a logical undo, an heir must run it, and a backup or a reshape must not see it half done. A command could not be suspended, since it borrows pages.|
|A private keyspace, into which whole keys are copied|To pop 100 members from a set of ten million would copy it twice.|
|The lane's bytes, with the lane frozen|The commit is a physical delta, but other slots of the lane could not be written.|
|**A copy-on-write fork of a snapshot**|The cost follows what is touched. Every command works unchanged, and an absent page suspends the script where it is.|

The snapshot keeps the former bytes of each write in chunks of 64 B, so a `SET` to another slot costs it about 400 B and not three pages. Past a quarter of the script's memory, such writes wait.

The fork's pages are 512 B, since a slot's keys lie scattered among those of others. A read across pages is a copy, and copies are found again by their range: a first design with a plain arena would have held 12 KB for each look-up of an `SINTER`.

The fork's heap and index drift from the lane's, so its bytes cannot be put back. The reshape already had the answer: a log of which keys, members and ranks have changed, and `KeyCopy` to carry their states. A key that is written 600,000 times is carried once.

## Committing

|option|verdict|
|---|---|
|One large delta|A follower applies it in one turn, and so must the owner.|
|A group of deltas that no cut may split|It changes the stripe's protocol, the takeover and the backup's moments, and holds up every slot of the lane.|
|Shadow keys, and a flag that swaps them in|A changed collection must be copied whole.|
|**A redo journal in the lane**|The stripe, the backup's writer and a restore of bytes know nothing of it.|

The mark of a journal is in the superblock's word for the format. Every operation compared that word already, so short requests pay nothing, and any code that has not heard of journals gets an abort in place of half a script. Only five places pass the mark: a request for another slot, the job that applies it, a flush, a reshape's copy, and a restore's count of keys.

The commit is the request's ordinary run, with the prepared outcome in place of the script. So watches, rights, receipts and the guards against late writes needed no second copy.

A committed journal cannot be allowed to fail, so each batch is padded by what it may add, and is freed just before it is applied. A script that shrinks the lane is not padded, and may overdraw.

## When to give up

A limit in time alone fails on slow cores, and for the commands that are ten times slower here. A limit in work alone lets an endless loop of large commands run for minutes. So a script is stopped when it has used 2 s **and** done 1.5 s of work at the best speeds seen in Valkey (1 ns for an instruction and 300 ns for a command), or else at 20 s.

A client that repeats an endless script would hold its slot for good. So the same request gets only one turn, for twice as long as it had run. That is a guess, but a wrong one costs only an error for some seconds.

One long script runs at a time on a node. Sharing the thread would finish none sooner, and one at a time makes the bound on memory exact.

## What went wrong on the way

- **Expiry.** A script that removes a key's expiry and adds one member sends only that member. Had the lane reclaimed the key meanwhile, the others would be lost. So nothing but a request's own keys expires under a snapshot or a journal.
- **Reads in line.** At first every request for a contested slot took its turn in order of arrival. A `GET` then waited for 190 endless scripts. Only writes need that order.
- **A crowd that starved the script.** Each request that waits looks at its lock every 4 ms, and the script had its slice only after them all. With 8,600 waiters, 100 ms of work took minutes. The script now goes first in each turn.
- **An expired key came back.** A lane that can save nothing answers a read at a floor that witnesses keep, and rolls the deletion back. The fork had judged by the owner's clock, which may be ahead of that floor, so the script called a key gone that the next read found. The commit now fails if it runs before an expiry that the fork has seen.
- **A line of timeouts.** Behind a journal that cannot be applied, each request waited its 1.5 s only once it was first in line. They now share one timeout.
- **A closed lane.** A reshape's source still serves reads once it is closed, but keeps no snapshot, and a script that asked for one there met an assertion. It now waits for the switch.
- **A reshape that could not read.** At first the mark stopped a reshape's copy too, whose list of changes then overflowed. It now reads through the journal, and only its seal waits.
- **The commit's own turn.** `EXEC` went over its queue three times before it began, which took about 45 ms for 150,000 commands. The queue now keeps its slot and its fingerprint as it grows.
- **A collector that pinned too much.** To be safe from values that native functions hold, it first took all that was older than a callback for reachable. A comparison in `table.sort` then leaked everything. Only `sort` holds values across a callback, so it now puts them on the stack.
- **`TIME`.** It stands still in a script of Valkey 9.1, so a loop that waits for it never ends there. It moves in Redis 7.0, which is the version that nodes report, so it moves on a fork.

## Measured

Each is one script, on a shared machine, so the ratios count and not the times. "Applied" is when the slot was served again.

|script|Valkey 9.1|answered|applied|
|---|---|---|---|
|release 80,000 lapsed permits, as Redisson does|0.10 s|0.12 s|0.13 s|
|trim 50,000 finished jobs, as BullMQ does|0.21 s|1.3 s|1.4 s|
|600,000 `INCR` of one key|0.44 s|0.7 s|0.7 s|
|300,000 `SET` of new keys|0.76 s|4.1 s|5.9 s|
|50 million rounds of arithmetic|0.58 s|3.3 s|3.3 s|
|`SUNIONSTORE` of a million members|not measured|11.7 s|13.5 s|

No turn took over 27 ms, and no write to another slot of the lane took over 35 ms. With the owner killed in the middle, BullMQ trimmed 50,000 finished jobs in 2.2 s with no error, and Redisson granted 21 of 21 permits after 50,000 had lapsed.

The weak spot is a large result. It is built on the fork, written to the journal and then applied, so each member is stored three times.
