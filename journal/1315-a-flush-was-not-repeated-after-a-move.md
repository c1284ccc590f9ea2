# 1315 A flush was not repeated after a move

Subject: clients. Kind: bug. State: current.

A flush is repeated unless some node has yet to answer.

**Found** by a tester of leads (a model), as leads-19. `FLUSHALL` got `UNCERTAIN` in a plain drain.

**Cause.** A node says `UNCERTAIN` when slots have moved during its flush. The gateway took that word for its own lost link, after which a flush may still run at any time.

**Fix.** The gateway notes whether a link was lost, and reads no text for that. An error that is no refusal, such as one of syntax, is now passed on at once.

**Test.** `a_gateway_repeats_a_flush_that_a_move_has_overtaken`.
