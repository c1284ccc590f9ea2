# 4435 Closing an idle BullMQ worker reported `UNCERTAIN`

Subject: clients. Kind: bug. State: current.

Each `close()` emitted an error. Found by studio8-8.

## The cause

BullMQ disconnects its blocked client, and ignores only ioredis's own error.

## The fix

After `disconnect()`, a call ends with that error.

## What it costs

Its outcome is unknown, as for a cancelled task.

## The test

`a_client_that_is_disconnected_gives_the_librarys_error`, in `clients/packages/tests/scenes.py`.
