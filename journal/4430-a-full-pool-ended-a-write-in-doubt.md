# 4430 A full pool ended a write as uncertain

Subject: clients. Kind: bug. State: current.

In a cut of 3 s, go-redis gave `ErrUncertain` after 2.1 s. Found by packages8-21.

## The cause

A full pool counted as lasting, though the outage itself had filled it. redis-py and Jedis did the same.

## The fix

A write in doubt waits for room. Any other still fails at once.

## What it costs

Nothing.

## The test

`a_write_in_doubt_waits_for_room_in_the_pool`, in `clients/packages/tests/scenes.py`.
