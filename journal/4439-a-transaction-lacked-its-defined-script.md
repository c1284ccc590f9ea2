# 4439 A transaction of ioredis lacked its defined script

Subject: clients. Kind: bug. State: current.

After a restart, thousands of purchases took the gold and got `NOSCRIPT` for the item. Found by clients9-6.

## The cause

ioredis sends a body once for each socket, and a refused try counted as that once.

## The fix

A transaction, and any try after a failure, has the body.

## What it costs

The body, in each transaction.

## The test

`a_transaction_whose_first_try_was_refused_still_has_its_script`, in `clients/packages/tests/scenes.py`.
