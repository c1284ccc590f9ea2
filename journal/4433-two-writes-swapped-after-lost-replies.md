# 4433 Two writes to one key swapped places after lost replies

Subject: clients. Kind: bug. State: current.

It was suspected, and 10,000 pipelines had not shown it. Scripted servers show it each time. Found by k36.

## The cause

The first write was refused and the second ran. Both replies were lost, so both were sent again, and the first ran last.

## The fix

The writes in doubt are settled first (4401).

## What it costs

A round trip after lost replies.

## The test

`nor_does_it_if_the_replies_are_lost`, and the scenes beside it, in `clients/packages/tests/scenes.py`.
