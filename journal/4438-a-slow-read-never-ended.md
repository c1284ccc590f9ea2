# 4438 A read of over 2 s never ended

Subject: clients. Kind: bug. State: current.

An `EVAL_RO` of 3.5 s was sent again every 2 s, and ended as uncertain. Found by clients9-5.

## The cause

A read has no receipt, and each try had the same timeout.

## The fix

A try that was sent and timed out doubles the next one's time, up to 16 s. A frozen node answers no handshake, so its later tries are seldom sent.

## What it costs

Such a read runs two or three times.

## The test

`a_read_may_take_longer_than_a_try_waits`, in `clients/packages/tests/scenes.py`.
