# 113 A status that says only what it knows

Subject: operating. State: current.

A node is living, away or neither; the third makes the health `unknown`, and the simulator judges every claim.

**Problem.** Tried from outside at 75b45f2, the program said false things about safety, at the moments when an operator would act on them.

| it said | the truth |
|---|---|
| With no slack left: "If one fails, nothing is lost." | One more kill lost 3,067 slots. The sentence belonged to a warning about spare hosts, which never looked at the slack. |
| A controller that heard no node: "16,384 slots are refused", with the advice to run `accept-loss`. | Clients got 194,727 right answers and no error. |
| `estimate`: 7 servers at 4+2 have room to rebuild two. | After two deaths they stayed `degraded`. It takes k+m+2. |
| With a store that took no writes, nothing, or "does not answer". | A read follows each failed swap and succeeds, so the complaint came and went a hundred times a second. One `status` in six missed it. |

**Cause.** A node was either living or not, so "this controller does not hear it" stood for "it is down". That is the right guess for a claim of safety, and the wrong one for a claim of harm.

**Choice.** A node is *living*, *away*, or neither. Slack counts only the living. Slots are called refused only on account of nodes that are away. What lies between is a new health, `unknown`, which never mentions `accept-loss`.
A node's own map, which `status` falls back on, is `unknown` too: it used to say `protected` to scripts while nothing could be repaired. The special case for a controller's first second became needless. How many hosts may fail is said in one sentence, made in one place.

| other option | why not |
|---|---|
| Keep the health, and add a warning. | There was one, under a red `UNAVAILABLE` and the advice to give everything up. Scripts and alerts read only the health. |
| Have `status` ask the nodes itself. | The page and the metrics could not, and the operator's machine is one more side of a partition. |

## What the simulator found

It now asks each controller for its status four times a second, and takes claims from the figures *and from the sentences*. A claim fails the seed if it stays false for 2.5 s. Slack is judged by failing every set of that many hosts, on the
simulator's own record of what it destroyed. A refusal is judged by the clients' answers. Tests plant each kind of lie. Our first fix did not pass:

1. We counted a node as away once the detector found it silent, since peers must confirm that. But on the lesser side of a partition, the controller's few peers confirm the silence of the majority, which is serving.
2. We then trusted only the map. But such a controller may reach the store, and writes that silence into it. So silence now counts only at a controller that hears half the nodes. The price: when five machines of eight lose power,
   the status is `unknown`, which from there is the truth. Crashes are proven by closed ports, and need no majority.
3. Slots that a halt had stranded were called refused, while their owner still got leases from a node that only others could not reach. The sentence now has that condition.
4. A controller that was cut off from the store judged by an old map, whose dead holders had long been replaced. At first we only withdrew its claims of harm. But its slack was false too, in 3 of 200,000 seeds, since lanes had moved to
   nodes that then died. So every stripe is `unknown` if the store fails, or hangs for a second, while a node has a later map or too few are heard to know.
5. It said "add a node" although one had been added: a stand-in is moved only once its stripe's rebuilds have ended. The status now asks the planner whether a host is free.
6. With the store down, a node that was back stayed silent in the map, and its keys were called refused. It now counts as neither living nor away.

One fault was the check's own. It wanted a refusal named after the halt had ended, so it now reads such a key again.

It does not judge slack after it has spoilt a state directory unseen, or forked the map, until the next audit: its own record is then only a bound.

## No `CLUSTERDOWN` in a restart

A restarted node listens a moment before it has joined, and answered `CLUSTERDOWN`: 49 times in eight restarts with one reader a node, and up to 5,700 times a restart under load. Spring Session throws that at the application.

| option | |
|---|---|
| Accept no client until the node has joined, or for 1.5 s. | It ended the errors. But it needs a polling timer outside the simulated code, blocks `PING` and `status`, and does nothing for a node with no state directory. |
| Hold each request that needs the map, as in a failover. | Chosen: no new timer, and no errors in the same eight restarts. It also covers `CLUSTER SLOTS`, which gave an empty list. |

Once it had joined, the node also sent clients to its own address, where the map still listed its predecessor. It now holds those too.

## Which build is this?

A new controller over nodes of an older commit heard none of them. Neither side logged the messages that it could not decode, and both said `stripewell 0.1.0`. Both now log, and the version has the commit.
Only the program's own package has the build script, and it hands the string down at run time, so a commit rebuilds no library. `git archive` writes the commit into that script, so a tarball knows it too.
