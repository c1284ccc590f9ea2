# 4451 ioredis never sent a lost script again

Subject: clients. Kind: bug. State: current.

After `SCRIPT FLUSH`, a defined script with a later command of its key got `TRYAGAIN:` in 20 of 20 pipelines. Found by packages9-1.

## The cause

ioredis notes each socket that has had a script's body, and forgets it on `NOSCRIPT`. The package kept that error from it. The next try would have had the body, but the later command had run, so there was none.

## The fix

ioredis is shown a mark in the place of the socket. The package drops the mark whenever a try of a defined script fails, which covers a first use that was redirected too.

## What it costs

After such a failure, each defined script is sent whole once more on that connection. The pipeline that first meets the loss still gets `TRYAGAIN:` for its script, which has not run. To avoid that, every pipeline would have to carry the body.

## The test

`a_defined_script_that_its_node_has_lost_is_sent_whole_again`, in `clients/packages/tests/scenes.py`.
