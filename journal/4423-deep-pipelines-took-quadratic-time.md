# 4423 Deep pipelines took quadratic time

Subject: clients. Kind: bug. State: current.

Pipelines that the libraries finish in seconds took minutes, in Go, ioredis and Lettuce. Found by packages8-14.

## The cause

Go deleted from the front of a slice. The other two visited their whole backlog or queue for each request. Python's dictionary and JavaScript's set also take long to find their first item after many deletions.

## The fix

The open numbers are kept so that the lowest is found at once. Only the requests that wait for one are woken (4402).

## What it costs

Nothing.

## The test

`a_deep_pipeline_of_reads_and_writes_ends` and `a_deep_pipeline_to_one_key_ends_in_order`, in `clients/packages/tests/scenes.py`.
