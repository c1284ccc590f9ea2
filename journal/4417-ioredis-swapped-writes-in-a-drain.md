# 4417 ioredis swapped writes to one key in a drain

Subject: clients. Kind: bug. State: current.

Lists of 35,000 pushes were out of order in three to nine places. Found by packages8-8.

## The cause

A later call took the new map while earlier ones still waited for their `MOVED`.

## The fix

A queue for each tag (4402).

## What it costs

A tag's calls wait for one round trip when its slot moves.

## The test

`a_new_map_lets_no_write_pass_one_that_awaits_its_redirection`, in `clients/packages/tests/scenes.py`.
