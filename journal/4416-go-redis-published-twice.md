# 4416 go-redis published twice

Subject: clients. Kind: bug. State: current.

After a lost reply, a subscriber heard one `Publish` twice. Found by packages8-7.

## The cause

A batch with no ticket was left to the library, which tried it again.

## The fix

Messages go through the package too.

## What it costs

Nothing.

## The test

`a_message_is_not_sent_twice`, in `clients/packages/tests/scenes.py`.
