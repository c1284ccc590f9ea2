# 4410 Workers that uWSGI had forked shared one id

Subject: clients. Kind: bug. State: current.

Under uWSGI, 0.1% to 0.5% of confirmed increments were missing, with no fault. Found by packages8-1.

## The cause

The Python package took a new id only in a hook of `os.fork`. uWSGI forks in C. Two workers that picked one microsecond got one receipt.

## The fix

The issuer compares the process id whenever it takes its lock. The hook is gone.

## What it costs

Two system calls for each stage.

## The test

`a_process_that_is_forked_in_c_has_its_own_id`, in `clients/packages/tests/scenes.py`.
