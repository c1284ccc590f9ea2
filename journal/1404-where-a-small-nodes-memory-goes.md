# 1404 Where a small node's memory goes

Subject: memory. State: replaced by 1412.

A small node passes its bound because its program, its heap's waste and its files take about 32 MiB, where the ledger allows them 24.

**Found by** torture. With seed 117625, a node was 0.1 MiB over its bound after 99 s.

## The account

We sampled every node once a second. This is the development build, which torture runs, on a node with 130 to 180 lanes after some failures.

|part|MiB|
|---|---|
|the program's and libraries' pages|14.5 at first, and 17.5 later|
|the heap, of which about 4.5 is live|9 to 12|
|relocations, stacks and the C library's heap|3|
|the state directory's reserve|3|
|what lanes' files take beyond their pages|2 to 4|
|logs|2|

Nothing was seen to leak. The program has 37 MB, and Linux maps 64 KiB around each page that is used. The excess is what the allowance of 16 MiB was meant to leave for queues. A release build was not measured.

## What was tried

Each is one run of that seed, on shared cores.

|change|result|
|---|---|
|**Unmap the program and collect the heap each second, when near the bound**|The program's pages stayed at 14.5 to 16 MiB, and the run failed after 315 s. Kept, since it costs nothing to a node that has room.|
|Measure the process, and take its overrun out of the links' share|The run failed after about 145 s, with buffers as large as before. Torture's light load does not fill the links. Removed.|
|Give the inside of each freed block of 16 KiB back to the kernel|The heap's waste was 5.8 MiB against 6.3, which is within the noise. Not kept.|

**Wrong guesses.** We expected unmapping to halve the program's pages, but nearly all are back within a second. The first form also ran just before the node measured itself, so that its metrics showed 10 MiB too little.

## What is left

The bug is open. The next steps are to lay the node's code out together in the program, and to find which of the allocator's pages hold its 6 MiB of waste.

**Test.** `cargo xtask torture --duration 20m --state-dirs --seed 117625`.
