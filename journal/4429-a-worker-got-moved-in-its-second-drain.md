# 4429 A waiting worker got `MOVED` in its second drain

Subject: clients. Kind: bug. State: current.

`BLPOP jobs 0` raised an error if two drains were over 30 s apart. Found by packages8-20.

## The cause

The 30 s of patience counted the time in which the pop waited in good order.

## The fix

They begin anew after a try that has blocked for over 4 s, and for less than its own timeout.

## What it costs

Nothing.

## The test

`a_pop_with_no_timeout_outlasts_a_silent_node_and_two_moves`, in `clients/packages/tests/scenes.py`.
