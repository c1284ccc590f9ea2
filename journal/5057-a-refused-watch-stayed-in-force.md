# 5057 A refused `WATCH` stayed in force

Subject: clients. Kind: bug. State: current.

A connection's only `WATCH` ends if its reply turns into an error.

**Found by** core9-7.

**How it showed.** A `WATCH` got `TRYAGAIN` in a fault. That connection's next transaction, on another key, gave null.

**Cause.** The watch begins at once, and its reply then waits for the key's unsaved writes. If those fail, only the reply was replaced.

|option|verdict|
|---|---|
|Answer `OK`, and break the watch.|ioredis's watch needs its mark saved before it is told `OK`.|
|End all the connection's watches.|A client that tries its second `WATCH` again would have lost its first.|
|**End the watch if it is the only one.**|Chosen. A client with an earlier watch must end that anyway.|

**Fix.** The node ends it once the connection has no input left and is in no transaction. So a transaction that was sent behind the `WATCH` stays watched.

**Cost.** Beside an earlier watch, the refused one lasts until that ends, and can only break it needlessly.

**Tests.** `a_watch_that_is_refused_is_not_in_force` and `a_watch_that_is_refused_ends_no_earlier_one`.
