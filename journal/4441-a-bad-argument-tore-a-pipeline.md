# 4441 A bad argument tore a pipeline of redis-py

Subject: clients. Kind: bug. State: current.

The pipeline raised `DataError`, which means that nothing was sent, after its first stage had run. Found by packages8's leads.

## The cause

Each stage was encoded as it was sent.

## The fix

The arguments are checked first.

## What it costs

A look at the type of each argument.

## The test

`a_pipeline_with_an_argument_that_cannot_be_sent_sends_nothing`, in `clients/packages/tests/scenes.py`.
