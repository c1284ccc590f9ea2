# 4427 ioredis and Lettuce could not send what took over 2 s

Subject: clients. Kind: bug. State: current.

8 MB at 20 Mbit/s ended as uncertain. Found by packages8-18.

## The cause

Only bytes that were read counted as progress.

## The fix

Bytes that the kernel takes from a backlog count too. Small requests do not, since the kernel takes those from a client of a dead host.

## What it costs

Nothing.

## The test

`an_upload_may_take_longer_than_a_try_waits`, in `clients/packages/tests/scenes.py`.
