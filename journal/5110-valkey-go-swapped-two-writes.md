# 5110 valkey-go swapped two writes

Subject: clients. Kind: bug. State: current.

A try with two commands of one slot now goes to each node's own client, which follows no redirection.

**Found by** the random load of [4400](4400-one-suite-of-scenes-for-six-packages.md).

**How it showed.** A node sent the first of two pushes away, took the second, and then lost the lane again. The list was `2, 1`.

**Cause.** valkey-go follows each command's `MOVED` by itself, and has no hook.

**Fix.** The package keeps a second map of slots, which it reads when it first needs it and after each failure. A try in which no slot comes twice is left to the library.

|other option|verdict|
|---|---|
|A limit of no redirections|The library takes 0 for no limit.|
|A dedicated connection|It serves one slot.|
|A context that ends after the library's first round|Nothing shows where a round ends.|
|Each write fences the one before it, under an id for each pipeline|It would need no map. But a read could still pass its own write.|
|Learn owners from `MOVED` alone|Each slot would cost a redirection in calm.|

**Cost.** One more `CLUSTER SLOTS` after a failure, at most ten a second, and 128 KiB. A client's first such pipeline takes about 10 ms more.

**Test.** `nor_does_it_if_the_lane_goes_back_at_once`, in `clients/packages/tests/scenes.py`.
