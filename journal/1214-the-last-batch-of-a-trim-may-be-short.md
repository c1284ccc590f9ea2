# 1214 The last batch of a trim may be short

Subject: clients. Kind: bug. State: current.

An approximate trim that covers a whole stream empties it.

**Who found it.** A tester of commands (a model), as commands-4.

**How it showed.** `XTRIM k MINID ~ 1000` removed none of 99 old entries, and Redis removed all. A quiet stream kept them for ever.

**Cause.** The count was always rounded down to whole batches. Redis also drops its last, partial node.

## The fix

The count is not rounded if it is the stream's length.

**Tests.** `an_approximate_trim_removes_the_last_batch_although_it_is_short`.

**Cost.** None.
