# 4436 A pop passed the write that it waited for

Subject: clients. Kind: bug. State: current.

`LLEN jobs`, `RPUSH jobs`, `BLPOP result` timed out, and two scripts' messages swapped. Found by clients9-3.

## The cause

The push was held for the read, and later commands of other tags were not.

## The fix

A blocking call, and a script that may publish, pass no earlier call. Nothing passes a blocking call.

## What it costs

Such pipelines can take more round trips.

## The test

`a_pop_and_a_script_keep_their_places_among_other_tags`, in `clients/packages/tests/scenes.py`.
