# 4432 redis-py's `XREADGROUP` failed with an unrelated node

Subject: clients. Kind: bug. State: current.

It raised a connection error, though its owner lived. Found by packages8-23.

## The cause

redis-py asks its default node for the keys of some commands, outside the package's tries.

## The fix

The slot comes from the key that the package has found.

## What it costs

Keys of several slots now get the node's `CROSSSLOT`, and not redis-py's own exception. A round trip is saved.

## The test

`a_call_needs_no_node_but_its_keys_owner`, in `clients/packages/tests/scenes.py`.
