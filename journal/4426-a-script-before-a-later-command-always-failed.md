# 4426 redis-py's script before a later command always failed

Subject: clients. Kind: bug. State: current.

The script got `TRYAGAIN:` in 20 of 20 pipelines. Found by packages8-17.

## The cause

It got `NOSCRIPT`, the later command ran, and so the body was never sent.

## The fix

A script that a later command of its tag follows is sent whole, once for each tag.

## What it costs

The body, in such pipelines.

## The test

`a_registered_script_runs_before_a_later_command_of_its_pipeline`, in `clients/packages/tests/scenes.py`.
