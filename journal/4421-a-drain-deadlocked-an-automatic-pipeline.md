# 4421 A drain deadlocked go-redis's automatic pipeline

Subject: clients. Kind: bug. State: current.

Most of 50 callers never returned after one `MOVED`. Found by packages8-12.

## The cause

At the wire the package read a command's `Err`, which waits for the end of the batch.

## The fix

The wrapper keeps its own copy of the error.

## What it costs

Nothing.

## The test

`every_way_to_a_client_follows_a_move`, in `clients/packages/tests/scenes.py`.
