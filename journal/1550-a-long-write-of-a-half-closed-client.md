# 1550 A long write of a half-closed client

Subject: clients. Kind: bug. State: current.

A long write now runs to its end whatever its client's connection looks like, and a long read ends with an error in place of a close.

**Who found it.** A reader who listed every promise (a model), as the contradiction Z4. The guide called a half-close safe, and the limits said that it cost a long command its answer.

**How it showed.** A `ZUNIONSTORE` of a million members was answered after 5.9 s. With the sending side shut down, the connection closed after 3.0 s and nothing was stored. So a write was dropped in silence, with no fault. An open connection fared the same if 256 KiB of pipeline waited behind the command.

**Cause.** A client that has gone looks like a half-closed one until something is written to it. To end the `KEYS` of departed clients, the node closed the connection of any request that had run in slices for 3 s since a possible hangup. Writes in slices came later, and inherited that rule.

## The fix

Only a read is ended, and by an error. That error is also the probe: a client that has gone answers it with a reset, and one that is there goes on with its pipeline.

|rejected|why|
|---|---|
|End nothing.|Each retry of a client that times out would add a read of seconds, and `KEYS` can take minutes.|
|Let one read at a time go on.|One departed client's `KEYS` could still keep a core busy for minutes.|
|Probe with the reply's first byte.|The read may yet fail, and an error begins differently.|
|Probe with a keepalive.|A closed socket acknowledges it for a minute.|

**Tests.** `a_long_write_of_a_half_closed_client_is_answered`, `a_long_write_is_answered_though_a_long_pipeline_waits_behind_it`, `a_long_read_of_a_half_closed_client_gets_an_error_and_the_write_behind_it_runs`. Each failed on the earlier program.

**Cost.** A departed client's long write takes its whole time, as in Redis. A half-closed client still gets no data from a read of over 3 s.
