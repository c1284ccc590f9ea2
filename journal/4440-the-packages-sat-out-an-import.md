# 4440 The packages tried an import's `LOADING` for 30 s

Subject: clients. Kind: bug. State: current.

The guide's loop for two clusters stalled every call at `go-back`. Found by operator9-1.

## The cause

`LOADING` counted as passing, but it tells the application to use the other cluster.

## The fix

It is handed on at once, unless a try may have run, as at a gateway.

## What it costs

Nothing.

## The test

`a_cluster_that_an_import_has_closed_says_so_at_once`, in `clients/packages/tests/scenes.py`.
