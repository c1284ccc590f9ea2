# 4428 Another caller's deadline tore an `MSET`

Subject: clients. Kind: bug. State: current.

At a gateway, an `MSET` ended as uncertain after 30 s, with some of its keys written. Found by packages8-19.

## The cause

A caller that gave up raised the fence, which shut out one share after another had run.

## The fix

The fence stays under each waiting divided write, and stand-ins do its work meanwhile (4401).

## What it costs

A round trip for a write that follows a given-up one to its tag, in that time.

## The test

`giving_up_one_write_tears_no_divided_write`, in `clients/packages/tests/scenes.py`.
