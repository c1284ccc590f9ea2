# 4306 Recorders go on after a hiccup

Subject: failures. Kind: bug. State: current.

Two recorders that are back go on with their last recording, so a pause or a restart adds no layer.

**Found by** zones8-4. After 31 restarts of one node in an outage, a third of the keys refused writes. One pause doubled the memory of the hot pages.

**Cause.** A recording ended whenever a recorder or the stand-in was away, and the next began from zeros. A place has at most 32 layers.

|option|verdict|
|---|---|
|Keep the recording while a recorder is away.|Its stripe would hold writes that it cannot save, where it now refuses them or finds another pair. A restart would still end it.|
|Add each recording into the one before.|It needs a merge that survives a crash, on both nodes alike.|
|**Resume the highest layer**, as an heir does.|Built. Nothing is saved while a place has no recorders, so the frozen pages lack no saved write, and each stream aligns as after any takeover.|

The map gains `Recording::resumed_at`, the recorders' new incarnation, and `RecordedLayer::may_go_on`, which a return clears [seal-layers]. So this needs cluster version 5. A stand-in keeps off the last recorders' nodes.

**What remains.** A recorder that has ended is awaited for 0.25 s, as a holder is. Where a zone has another free host, any longer absence still begins a new pair, since writes would otherwise wait. That adds a layer. At 32 the place gets no new pair, but its last one still goes on whenever both are there.

**Test.** `restarts_and_pauses_in_an_outage_add_no_layer_and_lose_no_write`.
