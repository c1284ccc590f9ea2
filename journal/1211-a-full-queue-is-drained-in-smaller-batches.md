# 1211 A full queue is drained in smaller batches

Subject: memory. Kind: bug. State: current.

`XREADGROUP` returns as many entries as its lane has room to make pending. A lane with no room at all still refuses it.

**Who found it.** A tester of stress (a model), as stress-4.

**How it showed.** In a full cluster a worker took 0 of 20,000 jobs, since each `XREADGROUP` got `OOM`. `EXPIRE` on a key with no expiry got the same. Redis takes both.

**Cause.** Pending entries and deadlines take room, and a lane refuses all growth alike.

## The fix

|option|verdict|
|---|---|
|Let such commands claim beyond the nodes' limits.|Not built. It needs a new claim in the stripe protocol, and takes the room that is kept for rebuilds. Other writes must also be refused until the excess is paid back, or they would use it up. It is the complete cure.|
|Keep the last of each lane's headroom for them.|No. That is a few KiB in a small lane. Once it has been used and freed, it is a hole like any other, and a producer takes it.|
|Return fewer entries.|Chosen. `COUNT` is only a maximum. The request tries a quarter as many each time, down to one. Each deleted job makes room for more.|

**Left open.** The tester's own case still fails: there, even one entry is refused, after a producer has retried for three seconds. So this helps only a lane that has some room. What remains is a lane with no hole of a few hundred bytes, `XREADGROUP` inside a transaction or a script, and `EXPIRE`. They are among the known issues.

**Tests.** `a_worker_drains_a_queue_in_a_lane_that_has_no_room_for_its_whole_batch`, and `known_bug_a_lane_with_no_byte_free_gives_no_job_to_a_worker_and_no_expiry_to_a_key`.

**Cost.** Up to eight transactions for one request in a full lane.
