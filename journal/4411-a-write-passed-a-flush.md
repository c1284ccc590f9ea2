# 4411 A write passed an earlier `FLUSHALL`

Subject: clients. Kind: bug. State: current.

`GET`, `INCR`, `FLUSHALL`, `SET ada` all succeeded, and `ada` was gone. Found by packages8-2.

## The cause

A command with no key went in the last stage so far, and a later command of a new tag in the first. A refused flush was also sent again behind later writes.

## The fix

Such a command shares no stage with keys. A flush that may yet arrive ends its pipeline. Messages and `PING` hold nothing back, since a pipeline of writes and messages would otherwise take a round trip for each.

## What it costs

Two round trips for each such command in a pipeline.

## The test

`nothing_passes_a_flush`, and the three scenes after it, in `clients/packages/tests/scenes.py`.
