# 4419 Two ways to a client gave no tickets

Subject: clients. Kind: bug. State: current.

One `INCR` left 2, through `new Redis.Cluster` and through Lettuce's `connectPubSub()`. Found by packages8-10.

## The cause

The first was inherited from ioredis. The second was not wrapped.

## The fix

The static members are the package's. At a gateway, Lettuce's connection for messages has a sender. A cluster's cannot be subclassed, so the wire refuses any write that has come through no sender, and does not let Lettuce publish again.

## What it costs

A program that wrote on such a connection at the nodes must open another.

## The test

`every_way_to_a_client_gives_tickets_or_refuses_writes`, in `clients/packages/tests/scenes.py`.
