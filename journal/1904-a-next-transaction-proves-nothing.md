# 1904 A next transaction proves nothing

Subject: clients. Kind: bug. State: open.

Taking valkey-go's next transaction for proof that it has read a refusal ended the errors of `Dedicated`, and let a late write undo a saved one.

**Found** by a tester (a model), in [1379](1379-the-recorded-check-at-a-gateway.md). `Dedicated` follows no `ASK`, so its transactions get `EXECABORT` for 3 s after a lane has come back.

**The attempt** is fe8c516b. For that library, a `MULTI` that arrived after a refusal had been sent made its connection recent, as a repeated flush does.

valkey-go 1.0.80 ran against both builds, once each. The owner was paused for 2 s, and its lane left and came back. One client then ran 50 dedicated transactions, 0.1 s apart. Another had sent three on its shared connection before the pause, and each had timed out. Its dialler held their bytes, and let them go 50 ms apart after a later write had been saved. Its `ConnWriteTimeout` was a minute, to outlast that.

|build|dedicated transactions that failed|the later write|
|---|---|---|
|as it is|32|stood|
|the attempt|1|**was undone**|

So the library does send a transaction behind one that it has given up on, under the same name and with the same bytes as a dedicated connection. An error that is true is better than a lost write. The attempt was taken out, and the known issue stays.

**Test.** `known_bug_a_pinned_connection_keeps_failing_after_a_lane_has_come_back`.
