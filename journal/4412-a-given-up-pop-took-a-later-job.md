# 4412 A pop that was given up took a later job

Subject: clients. Kind: bug. State: current.

`BLPOP` ended as uncertain, and the same client's later `RPUSH` vanished. Found by packages8-3.

## The cause

A blocking call has an id of its own, so the push did not carry its fence. The reverse held too: a later pop did not shut out a given-up push. Lettuce also left the pop on its connection.

## The fix

The stand-in goes before the next write to that tag (4401). Lettuce resets a connection on which a given-up call blocks.

## What it costs

A round trip after each given-up pop.

## The test

`a_pop_that_was_given_up_takes_no_later_job`, and the two scenes after it, in `clients/packages/tests/scenes.py`.
