# 4431 The packages took a script's own error for a refusal

Subject: clients. Kind: bug. State: current.

A script whose error began with `SUPERSEDED` ran about 130 times. Found by packages8-22.

## The cause

A refusal was known by its first word.

## The fix

Nodes now mark such an error with `SCRIPTERROR`, which the packages take off. For nodes of 0.4.0, a script gets a new number only after the node's very words.

## What it costs

With 0.4.0, an error that begins like `TRYAGAIN` is still fetched again for 30 s. The script runs once.

## The test

`a_scripts_own_error_is_no_refusal`, in `clients/packages/tests/scenes.py`.
