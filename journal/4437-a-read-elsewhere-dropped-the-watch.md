# 4437 A read of another node's key dropped the watch

Subject: clients. Kind: bug. State: current.

redis-py's `transaction()` met conflicts for ever, with no other writer. Found by clients9-4.

## The cause

The package kept the connection of the latest command, and closed the one with the watch. So did Jedis.

## The fix

Only a `WATCH` or an `EXEC` changes that connection.

## What it costs

Nothing.

## The test

`a_read_at_another_node_spoils_no_watch`, in `clients/packages/tests/scenes.py`.
