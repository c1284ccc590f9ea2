# 4023 A closed client's pipeline was cut off

Subject: clients. Kind: bug. State: current.

A pipeline with a write now runs to its end, however long ago its client has closed.

**Found by** plain8-4.

**How it showed.** Of 150 scripts of 15 ms, 42 to 143 ran, with no fault. Valkey ran all.

**Cause.** A broken connection ended 1.5 s after its reset, so that it would not undo much later writes.

**Fix and cost.** [Its claims](4020-one-rule-at-every-hangup.md) do that now. The limit remains for input that only reads.

**Test.** `a_closed_client_s_pipeline_runs_however_long_that_takes`.
