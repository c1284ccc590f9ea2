# 4420 valkey-go's `MSetNX` set some of its keys

Subject: clients. Kind: bug. State: current.

At a gateway, one key existed, and the other was set all the same. Found by packages8-11.

## The cause

The helpers choose by their client's concrete type, and took the package's for a cluster's.

## The fix

The package finds such a helper on the call stack, and joins its commands again. Functions of the package's own would have left existing programs wrong.

## What it costs

A look at the stack for each pipeline that begins with `SET`, `DEL` or `UNLINK` at a gateway.

## The test

`a_helper_for_many_keys_sends_one_command`, in `clients/packages/tests/scenes.py`.
