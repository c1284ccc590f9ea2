# 4401 A stand-in settles a write that a fence or a repeat cannot

Subject: clients. State: current.

A package can learn whether a write has run, and shut it out if it has not, by sending a failing script under the write's ticket.

## The problem

Three bugs had one lack in common. A repeat runs a write in order to learn of it (k36). A fence reaches only its own `client` (packages8-3), and shuts out every lower number in the lane, whoever waits for it (packages8-19). The fix had to work with nodes of 0.4.0.

## The options

|option|verdict|
|---|---|
|Each write of a pipeline carries the fence of the one before it.|It costs nothing in calm. But two threads that pipeline into one lane supersede each other with no fault.|
|A `client` for each pipeline, or for each divided write|Then no fence reaches across them, which is packages8-3 again.|
|Send the writes of one tag one by one.|A round trip each: 100,000 pushes would take a minute.|
|Divide `MSET` and `DEL` in the packages.|Six copies of the gateway's merging, and divided transactions remain.|
|A stand-in of `EXPIRE key 1 NOTRUN`|It needs no scripts, but rests on the wording of an error, and on a new right.|
|**The stand-in script**, which `EVALSHA` already used|It is sent only after a fault or a give-up.|

None but the last was built, so the others have no figures.

## The rule

- Writes in doubt are settled if one of their tag could otherwise run behind a later one. The last is settled first. In the other order, a late first try of the second write could run just after the first write was shut out, and the caller would get an error for a mere delay.
- A given-up write is remembered by its tag until a later write has shut it out. If that write's own fence would miss it, its stand-in goes first. The memory is bounded at 10,000 tags and 1,000 writes of each.
- A fence stays under the number of any waiting write that has keys of several tags. Such a write cannot be settled, since its shares have receipts of their own. So it never flies together with another write to one of its tags.
- A pipeline of Python, Go or Jedis goes in stages of at most 4,096 calls. Settling 60,000 writes at once did not end within a package's patience.

## What it costs

One more round trip, and a receipt for each write that had not run, after lost replies. A user who may not run `EVAL` gets the plain repeat of 0.4.0, with its rare swap, and its given-up pops stay. A script that names no key settles nothing before it.
