# 1209 A reader's place must be saved

Subject: clients. Kind: bug. State: current.

A blocked `XREAD` gives up a place that it took from writes which were then rolled back.

**Who found it.** A tester with a recorded history (a model), as record-1.

**How it showed.** `XREAD BLOCK … $` took the id of an `XADD` that was not saved yet. That write was lost, and the reader then skipped saved entries with lower ids.

**Cause.** A reply waits for the unsaved writes that it has seen. A blocked request drops that dependence, since it will look again. But `XREAD` keeps the meaning of `$` from its first look. An unsaved `DEL` did the opposite harm, and showed the reader old entries.

## The fix

|option|verdict|
|---|---|
|Block only once a look has seen nothing unsaved.|No. On a busy stream the place would keep moving, past entries that the reader should get.|
|Keep the dependence until the reply.|No. The reader would sleep through its entries before it heard of the loss.|
|Lower the place to the stream's last id.|No. It misses the `DEL`, and differs from Redis when a stream is made anew.|
|Keep the place as provisional.|Chosen.|

A waiter notes the lane's generation while its ids may rest on unsaved writes, and looks every 50 ms until they do not. If the generation ends first, `$` is worked out again, as after a redirect. The other blocking commands keep nothing from a look.

**Tests.** `a_reader_keeps_no_place_that_it_took_from_a_write_which_was_never_saved`, in the simulator.

**Cost.** One more look for a reader that blocks just after a write.
