# 4455 A pop after the application's own AUTH gave up

Subject: clients. Kind: bug. State: current.

After an `AUTH` as another user, ioredis's `BLPOP 0` ended as uncertain within 40 s, with no fault. Found by packages9-2. redis-py's did the same.

## The cause

The pop's try ended after 32 s (journal 4422), and such a client repeats no write in doubt (journal 4414).

## The fix

A pop that could not be sent again has no deadline but its own, in ioredis and redis-py.

## What it costs

Such a pop waits for ever at a frozen node, as with the library alone.

## The test

`a_pop_that_could_not_be_sent_again_keeps_waiting`, in `clients/packages/tests/scenes.py`.
