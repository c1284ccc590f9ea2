# 4424 Cancelled calls never read the map

Subject: clients. Kind: bug. State: current.

With asyncio and a timeout of 0.5 s, a silent host's keys never came back. Found by packages8-15.

## The cause

The map was read only between two tries.

## The fix

A cancelled try starts a reading in a task of its own, which no caller's cancellation ends. Both Go packages read it after such a try too.

## What it costs

At most one reading a second in asyncio while calls are cancelled.

## The test

`calls_that_give_up_early_still_learn_of_the_heir`, in `clients/packages/tests/scenes.py`.
