# 4453 A pipeline's commands with no key went to random nodes

Subject: clients. Kind: bug. State: current.

Five scripts that named no key ran out of order in 19 of 20 pipelines of ioredis, and in 11 of 20 of redis-py. `SCRIPT LOAD` and `EVALSHA` gave `NOSCRIPT` with ioredis and valkey-go. Found by packages9-3.

## The cause

Each such command drew its own node. A script that began at its key's owner passed those that were redirected. valkey-go chooses a node for the whole pipeline, but saw one stage at a time.

## The fix

They go to one slot for each pipeline. ioredis names it. For valkey-go it is that of the first key, as in the library. redis-py draws one, and loads scripts at every node as before.

## What it costs

valkey-go copies the list of a pipeline that has such a command. Scripts that name no key still have no tag, so a fault can change their order.

## The test

`a_pipelines_scripts_that_name_no_key_begin_at_one_node` and `a_command_with_no_key_goes_to_the_node_of_its_pipeline`, in `clients/packages/tests/scenes.py`.
