# 4418 ioredis ran a transaction without its watch in another slot

Subject: clients. Kind: bug. State: current.

The watched key changed, and `EXEC` ran. Found by packages8-9.

## The cause

The ticket named only the watches of the transaction's own slot.

## The fix

The transaction gets `CROSSSLOT`. The watch stays open, and fails no second transaction. To use it up would let its real owner's transaction run unwatched, and a null would make the usual loop spin.

## What it costs

Callers that share a cluster client and watch different slots get errors.

## The test

`no_transaction_runs_without_its_watch_at_another_node`, in `clients/packages/tests/scenes.py`.
