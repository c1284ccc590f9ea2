# 4414 A repeat ran again as another user

Subject: clients. Kind: bug. State: current.

After credentials had passed to another user, one `INCR` left 2. Found by packages8-5.

## The cause

A receipt belongs to its user, and the repeat went on a new connection.

## The fix

ioredis and Lettuce know each connection's user, and end the call as uncertain. The pools of the other libraries hide it. There a provider's new user waits until the repeats under way have ended, and once a client has had two users it repeats no write in doubt. Keying receipts by the id alone would let one user read another's replies.

## What it costs

After such a change, lost replies give the uncertain error until the application makes a new client.

## The test

`a_repeat_does_not_run_as_another_user`, in `clients/packages/tests/scenes.py`.
