# 4450 redis-py's clients of one pool overflowed the stack

Subject: clients. Kind: bug. State: current.

After 1,000 clients on one pool with a provider of credentials, each new connection raised `RecursionError`. Found by packages9-4.

## The cause

Since journal 4414, each client wrapped the pool's provider once more.

## The fix

The record of logins belongs to the pool. A client that finds the provider wrapped shares that record, and so also knows of the users that came before it.

## What it costs

Nothing.

## The test

`any_number_of_clients_can_share_a_pool`, in `clients/packages/tests/scenes.py`.
