# 980 Another code or number of stripes, by copying keys

Subject: map. State: current.

One mechanism splits, merges and recodes: the keys of a few old stripes are copied into new ones, and one version of the map switches their slots.

## The problem

A cluster's code and stripes were fixed when it formed. Ten hosts at 4+2 form with 195 stripes. At 1,000 hosts that is one or two lanes a node, the fullest node has 1.67 times the mean, and parity still takes 1.5x where 10+2 would take 1.2x.

## The designs

Only the last was built. The figures of the others are arithmetic.

|design|more stripes|fewer|another code|why not|
|---|---|---|---|---|
|Form with the most stripes, and make an empty lane cheap|not needed|not needed|no|Ten nodes would have about 2,200 lanes each. A lane takes 6 to 11 KiB empty and 18 to 28 KiB once written ([journal/590](590-a-lane-costs-more-than-its-pages.md)). It does nothing for the clusters of 0.1.0.|
|Regroup whole data lanes under new parities|no|no|yes|It is the quickest, and knows no types. But a lane would have two sets of followers, which changes saving, cuts, leases and layers.|
|Clone a stripe, and have each copy drop the other's slots|yes|no|no|Until they are trimmed and compacted, the clones take 5 to 25 times the stripe's memory.|
|Drain slots from old lanes one by one|yes|yes|yes|An old parity stays as long as its longest lane, so the peak is 1.66x from 4+2 to 10+2, and 1.84x with one code. Every reader of a lane would have to filter its keys by slot.|
|**Copy the keys of whole stripes**|yes|yes|yes||

In the last, an old stripe goes with all its parities at once, so the peak is the old size and one batch: 1.53x from 4+2 to 10+2. Nothing in `crates/stripe` has changed.
It costs a write for every key, where a move sends pages.

## Choices within it

- **A batch is never resumed.** Any change to one of its stripes cancels it. Resuming would need a copy's position to survive cuts on both sides. A batch is 3% of the keys, so a failure wastes at most that.
- **The log lists keys, not commands.** The copy reads a key's present state, so scripts, expiry and rollbacks need no thought. Changes to members of a large hash, set or sorted set are narrowed to those members.
  A large list or stream that changes is copied again whole, while its lane is closed. That is the weakest point: a busy queue of many megabytes holds its batch's requests for as long.
- **The map closes the sources**, and not their owners. So an heir or a restarted owner cannot serve what its forerunner has sealed.
  The price is that closed slots wait if the map stops changing just then. A sealed owner cannot know whether the switch was stored. One that has not sealed could reopen by itself, which would narrow that window.
- **A scan whose lane has been replaced gets an error.** It first started that lane again, which repeated keys, and a gateway's cursor could miss some. A stack of spans in the cursor would let it go on.
- **It is not automatic.** Copying every key is more than an operator expects of adding a host.

## What the tests found

The first 149 seeds with reshapes had 24 that never ended. The first guess was that an idle lane asks for no lease, and so never confirms its epoch. The copy now asks, but the seeds still failed.
The cause was that a message to a node with no link is dropped, and a source's owner need not share a stripe with a target's.

On real processes at a repair rate of 128 KiB/s, the first batch did not close in a minute. The first guess was that the pieces of new large keys, being held to the rate, kept lanes from catching up. They now count as changes, but the test still failed.
`strace` showed the whole rate going to pages of the old stripes, as a background scrub sends them. Its job runs earlier in the turn, and took every token. So the copy has a bucket of its own.

Of the next 1,600 seeds, two failed, and neither gave a wrong answer:

- In one no batch ever began. In a standstill, `status` did not name the lane of an owner that the map had as silent.
- In the other, a node began an empty parity of a target while its tmpfs was full, and was killed. The oracle took that lane for thrown away. It had taken no message, and by `Tenancy`'s invariant is begun again, so this seems to be the oracle's mistake. That has not been shown.

Five copies of the tests of real processes, run at once on a shared machine with a load of 300, timed out. Their controllers took the pod for congested, and no batch begins in a pod that rests.

## Since then

[1080](1080-a-reshape-beside-large-values.md) deals with drafts and congested pods, [1081](1081-from-ten-hosts-to-240.md) measures a reshape of 240 nodes, and [1082](1082-nodes-reopen-closed-slots.md) frees closed slots from the controllers.
