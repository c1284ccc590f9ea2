# 4415 go-redis reported a transaction that had run as a conflict

Subject: clients. Kind: bug. State: current.

The usual loop added the gold three times. Found by packages8-6.

## The cause

The cluster's client gives a null `EXEC` as a null for each command. The package told that from real nulls by the last command alone.

## The fix

It looks at every command, as the replies come off the wire.

## What it costs

Nothing.

## The test

`a_transaction_that_has_run_is_no_conflict`, in `clients/packages/tests/scenes.py`.
