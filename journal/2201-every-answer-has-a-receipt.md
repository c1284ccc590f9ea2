# 2201 Every answer has a receipt

Subject: clients. State: current.

A request with a ticket gets either a refusal, which says only that this try did nothing, or the reply that its lane's receipt has.

## The problem

A prototype wrapped the body of a command's transaction: look for a receipt, run, save the reply. But many answers do not come from that transaction. Reading every exit of a request gave this list:

- `EXEC` answers null at four places before it opens a transaction: a broken watch, a stray watch, a lane that has moved, and a redirection that is turned into null.
- A blocking command's timeout and `CLIENT UNBLOCK` come after a transaction that found nothing.
- A request that passes a limit is rolled back, with any receipt that it wrote.
- A request in slices writes its reply after its last transaction.

Each is wrong in two ways without a receipt. A repeat says "null, nothing ran" although the first try ran elsewhere. And a late first try runs after its client was told of a timeout.

## The options

1. **A receipt at each exit.** That is about ten patches, and each new exit is a new bug.
2. **A receipt in every transaction of a request.** Drafts, `WATCH` and the probe of a queued command also open transactions, and are no answers.
3. **One rule at the one exit.** The transaction that changes keys says so, by `transact_once`. After any outcome, dispatch asks whether an answer lacks a receipt. If so it runs one more transaction, which saves that answer or replaces it with an earlier try's.

We took the third. It costs a second transaction only for answers that changed nothing and came from outside, which are rare. Scripts that run in slices were being written at the same time, and needed no hook.
With that second transaction switched off, the first seed of the simulator fails: a repeated `EXEC` with no watch says null for a transaction that has run.

## What is a refusal

An error from inside the transaction is always saved, whatever its text. A script may write and then return `TRYAGAIN`, and the prototype's test of the prefix `NOSCRIPT` would have let such a script run twice. A real `NOSCRIPT` is told by having touched no key.
Only errors from outside a transaction are judged by their codes, and those are all our own.

A watched `EXEC` used to get null in place of `MOVED`, since ioredis would resend it with no watch. With a ticket that null could be false, so an `EXEC` that names its watches is redirected like any write.

## Scripts that name no key

The receipt is in the slot that the script turns out to want, so every try must want the same slot. `math.random` is therefore seeded from the ticket. `TIME` can still differ, and [the page on tickets](../docs/tickets.md) says so.
An `EXEC` of such a script that has lost its watch has no slot at all. It runs the script as far as its first key, rolls that back, and looks for the receipt there.

## Blocking commands

A pop may wait for longer than receipts last. Its number then falls under the floor, so it would be refused when its element comes, and after a failover nobody could tell whether it had popped.

- Clients could cut each wait into rounds with new tickets. Every package and the gateway would need that, and a waiter would lose its turn at each round.
- The lane can remember that the request has *not* run. We do that: every 15 s a waiting try writes a slot that outlasts the floor for two minutes, and its receipt then takes that slot.

At first every blocking command's receipt was pinned in this way, and pinned slots were evicted last. A test by someone who did not write it gave each pop a new client. The table filled with pinned receipts, which evicted every fresh one, and one kill lost jobs.
Now only a request that has waited 15 s is pinned, and an answered receipt ranks by its age like any other.

A model test found one second run before any of this was used. A reshape had copied a "has not run" slot. The request then ran in a full table, its receipt got no slot, and so nothing was logged for the copy. Every update is now logged, whether or not it writes a slot.

## What has no ticket

`PUBLISH`, `FLUSHALL` and scripts that use no key have no one lane. A ticket on `FLUSHALL` could leave a receipt in each lane, but that would give every lane a table. It was not built.
