# 1361 No node can tell a repeat from a new write

Subject: clients. State: open.

No rule in the nodes can be exact about a write that a library sends again, so the guide gives each library settings with which it never does.

**Found** by testers of stock clients and of leads (models), as clients-4, clients-9 and leads-10.

|find|how it showed|
|---|---|
|clients-9|After one kill, redis-py counted an `INCR` twice.|
|clients-4|After one kill with no spare host, it raised `NOREPLICAS` for an `INCR` whose first try had been saved.|
|leads-10|In a plain drain, valkey-py's asyncio client doubled increments. It closes all its connections at every fifth `MOVED`. The tester saw the same in a reshard of Valkey 9.1.|

**The cause.** The library sends a request again whose reply it did not get. The guide's own settings turned those retries on.

## Why no exact rule exists

Take two runs, in each of which a node saves `INCR k`, and is killed as it is about to reply.

1. The reply does not leave. The library sends `INCR k` to the heir.
2. The reply leaves, and the program calls `INCR k` a second time. The library sends that to the heir.

The heir and the parities have the same state in both, and get the same bytes from the same address at the same time. In the first run the request must not run. In the second it is a new write to a healthy lane, and must.
To save "replied" before the reply only moves the window, since saving and sending are two steps on different machines.

leads-10 needs no crash. The client's kernel acknowledges the reply, and the library closes without handing it on. On the wire, that is a program which makes a connection for each call.

So a rule in the nodes must either run some repeats, or refuse some new writes. Only an id in the request would be exact, and stock clients send none.

**The nearest rule was only argued here.** [1378](1378-a-rule-with-no-names-was-built-and-lost.md) has since built it. It would save a hash of the client and the request with each write, clear it at the reply's receipt, and have an heir answer an equal request with `UNCERTAIN`.
By reasoning, that would stop clients-4 and clients-9, but not leads-10. It would refuse the next write of a client that was raising one counter in a loop, add a second delta to each such write, and need a new format of the lanes.

## The fix: settings

The exact rule is the client's, and few cluster clients have a switch for it. Their one count of tries also limits redirections.

|library|what failed|what works|
|---|---|---|
|redis-py|By its source, with no retries a pipeline still repeats its commands, and a transaction follows no `MOVED`. A first class of connection hid every timeout, so the client never left a node that was cut off.|A class that raises an unknown error for a lost reply, and a known one before the next request is sent.|
|go-redis|By its source, `MaxRedirects: -1` ends redirections too.|A dialer whose connections hide the kind of their errors.|
|ioredis||`retryDelayOnFailover: 0`|
|Jedis||An executor that wraps a connection's error.|
|Lettuce|`replayFilter` let the repeat through in 6.6 and 7.9. `REJECT_COMMANDS` did in 6.6, and in 7.9 refused a client's first command.|A listener that fails the unanswered commands when their channel closes.|
|redis-rs|With `retries(0)` alone, it kept asking a seed that was cut off.|That, with the seeds rotated.|
|valkey-go, node-redis||Their defaults.|

**Cost.** The application sees an error where the library used to hide a crash, for reads too.

**Tests.** `lost_replies.rs` has proxies lose a reply by a close and by silence, at the nodes and at a gateway, and counts the requests. The recorded check imports the same files in its episodes with failures, and no longer excuses a double in a crash. Its planned operations run at the libraries' defaults.
At the defaults, `known_bug_a_write_that_is_sent_again_to_a_new_owner_runs_twice` and `known_bug_a_write_runs_twice_if_its_library_discards_a_prompt_reply` show the bug.
