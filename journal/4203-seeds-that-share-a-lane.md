# 4203 Seeds that share a lane

Subject: testing. State: current.

No seed had caught [4200](4200-a-fork-deleted-other-slots-keys.md) or [4202](4202-one-gate-to-a-key.md). Their long scripts deleted each key that they added, so no index grew. A lane had a few keys, of which hardly one expired during a script. And no seed had eviction or a live move.

|option|verdict|
|---|---|
|Have the ordinary clients write more keys that expire.|The search for a linear order grows with each key, and a live move closes the lanes to them for a while.|
|A scripted scenario with seeds of its own.|It would have one layout, one network and no history of faults.|
|**A last phase of each seed that has long scripts.**|Chosen. It meets whatever the storms have left, beside the ordinary clients.|

`shared_lane.rs` turns eviction on, and in most seeds with no backup opens the way back of a live move. Three times, a script then adds up to 200 keys while the next slot's leases expire and are renewed, pages are written, and a model of the sender reads. The owner is sometimes paused. A lane evicts only in the seeds whose memory is short.

|planted bug|seeds that caught it|
|---|---|
|`fork-keeps-to-slot`|3 of the first 5|
|`gate-every-key`|2 of the first 38|

With no bug planted, the 274 such seeds below 1,500 passed.
