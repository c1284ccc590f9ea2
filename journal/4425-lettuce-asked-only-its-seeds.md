# 4425 Lettuce asked only its seeds for the map

Subject: clients. Kind: bug. State: current.

Once the seeds were dead or replaced, the next failover was never learnt. Found by packages8-16.

## The cause

The package turned off other sources, since a refresh waits for every node that it asks.

## The fix

It asks three nodes of the current map, and the seeds too after a failed refresh.

## What it costs

Nothing.

## The test

`the_map_comes_from_any_node_once_the_seed_is_dead`, in `clients/packages/tests/scenes.py`.
