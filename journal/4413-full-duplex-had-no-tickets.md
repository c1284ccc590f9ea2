# 4413 go-redis's full duplex sent writes with no ticket

Subject: clients. Kind: bug. State: current.

After lost replies, a counter was 20 too high. Found by packages8-4.

## The cause

That engine writes a command before it calls the hooks.

## The fix

go-redis uses the engine only with a pool for pipelines, so the package turns that pool off. The option then gives the ordinary automatic pipeline.

## What it costs

Pipelines share the main pool, and full duplex gains nothing.

## The test

`every_way_to_a_client_gives_tickets_or_refuses_writes`, in `clients/packages/tests/scenes.py`.
