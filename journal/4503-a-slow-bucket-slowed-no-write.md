# 4503 A slow bucket slowed no write

Subject: backups. Kind: bug. State: current.

The wait for a segment follows the store's recent times, and the log's room is given out by degrees.

**Found by** operator8-5. With 0.6 s for a `PUT`, the backup fell behind without end.

**Cause.** Writes waited only until a segment was 0.5 s old. The busiest chains then ended, and so did their next checkpoints.

|option|verdict|
|---|---|
|Wait for as long as the store usually takes.|One wait would pass a request's deadline of 1.5 s.|
|**Give the room out evenly over twice that time.**|Chosen. No write waits over 0.5 s at a time, and nothing changes for a store that takes under 0.25 s.|

The usual time is the shorter of the last two, so that one stall slows nothing afterwards. A store that takes over 10 s counts as stalled.

**Cost.** Writes are slower beside a slow store, as the guide always said. If such a store stalls, they stay slowed for up to 10 s.

**Test.** `writes_are_slowed_to_the_pace_of_a_slow_store`.
