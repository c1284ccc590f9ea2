# 4454 A write behind a pop outlived its ticket

Subject: clients. Kind: bug. State: current.

A redis-py pipeline of `BLPOP 0` and `INCR` got `UNCERTAIN forgotten` for the write, when the job took 165 s. Found by packages9-2.

## The cause

The pop's resending (journal 4422) leaves the write in doubt, so it could take no new number once its lane had forgotten the old one.

## The fix

In Python, each such wait is followed by the write's stand-in, ahead of the pop. The write then takes a new number. Holding the write until the pop ends would be simpler, but at the nodes the pop may be waiting for that write.

The other packages followed in [5112](5112-the-calls-behind-a-pop-are-settled.md).

## What it costs

One script for each such write, in every second wait.

## The test

`the_calls_behind_a_pop_outlast_their_tickets`, in `clients/packages/tests/scenes.py`.
