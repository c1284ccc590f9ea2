# 1121 Seeds of the last sweeps

Subject: testing. State: current.

Three more failing seeds were faults of the product, in pub/sub, in the order of refused writes, and in the status of a reshape.

|seed|build|verdict|cause|fix|
|---|---|---|---|---|
|50024269|d5e03ccf|a message that was not subscribed to|`SSUBSCRIBE` finds its slot's owner by an empty transaction. Its reply waited for that like a read's, and became `TRYAGAIN` when the lane failed. The subscription stayed.|The reply no longer waits for the lane. A subscription lasts when its slot moves, so it needs nothing of it.|
|50020757 and 50026052|d5e03ccf and fc9801bd|a key gets `ASK` for 5 s of calm|A request that would overtake a refused one is refused too, so under steady load each refusal causes the next. That should end after 2 s. But it was looked at once a second, and only if the connection had no input just then.|It also ends when the input next runs out.|
|1000050000198|d5e03ccf|a reshape does not end|A death left six hosts for 4+2, three of them in one rack. The reshape was right to wait, but `status` gave no reason, since it counted only hosts.|It names the racks.|

The first cause was found by reading, since the log does not show a subscriber's requests. It does show an unconfirmed read at that node 0.16 s earlier.
