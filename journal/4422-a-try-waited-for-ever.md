# 4422 A try could wait for ever

Subject: clients. Kind: bug. State: current.

Jedis's `SET` of 200 KB to a silent host, and valkey-go's `BLPOP` at a frozen node, never returned. Nor did a pop with no timeout, in any package. Found by packages8-13.

## The cause

A Java socket has no timeout for writes. valkey-go sets no deadline while a command blocks.

## The fix

A timer closes Jedis's socket. Jedis shows no progress, so a request gets its timeout and a second for each 500 KB. Go's blocking tries have a deadline. A pop with no timeout is sent again every 30 s, with its ticket.

## What it costs

An idle worker reconnects every 32 s, and loses its place among the waiters. `XREAD BLOCK 0` still has no deadline, since its repeat could miss entries.

## The test

`a_write_that_a_frozen_node_does_not_read_goes_to_its_heir`, and the two scenes before it, in `clients/packages/tests/scenes.py`.
