# 4452 A write behind a pop gave up

Subject: clients. Kind: bug. State: current.

With ioredis and Lettuce, a write behind `BLPOP 0` ended as uncertain, and never ran, if the job took over 64 s. Found by packages9-2.

## The cause

A pop with no timeout is sent again every 32 s (journal 4422), which resets its connection. The pop's patience began anew each time, and that of the calls behind it did not.

## The fix

A try that has waited behind a pop on its connection has waited in good order, as the pop has. And no later try of a caller's request passes that caller's pop. That held only for first tries, and a random pause could have let the write run before the job came.

## What it costs

A caller's repeat waits for the next try of its earlier pop, even at another node.

## The test

`a_write_behind_a_pop_waits_as_long_as_the_pop`, in `clients/packages/tests/scenes.py`.
