# 4400 One suite of scenes for six packages

Subject: clients. State: current.

The packages' rules are scenes against scripted servers, and every package plays all of them.

## The problem

packages8 found 23 bugs beside the usual paths. Most were shown in one package, and were present by reading in the others. The tests of `exactly_once/tries.rs` put a proxy before a real cluster. That proxy judges chunks of bytes, and cannot make a node refuse one write of a pipeline, hold a request back for later, or change the map on cue.

## The options

|option|for|against|
|---|---|---|
|More steps in the proxy|The receipts are the real ones.|A cluster for each scene, whose lanes move if it is starved. A move or a dead seed takes seconds and has no exact moment.|
|Unit tests in four languages|Fast.|Four copies of each rule, and none sees the library, where half of the bugs were.|
|**Scripted servers**|Each fault falls on a named request. A scene is ten lines, and a late request is a function call.|They have their own model of receipts, of about 15 lines.|

The real tests stay, and check that model: their lost replies make the packages send stand-ins to real nodes and gateways.

The suite has over 400 performances, and took two minutes on three shared cores. One scene waits 32 s for a pop's second try, and the others fit beside it.

## What the scenes found in the other packages

- go-redis and valkey-go follow a `MOVED` inside a pipeline by themselves. If a lane arrives between two writes, the first went away and back, and ran behind the second. go-redis's hook now holds such a write back. valkey-go has no hook, so it may follow only one redirection.
- A `SCAN` or `DBSIZE`, and a refused `FLUSHALL`, were passed as in packages8-2.

## What the scenes missed

Twelve callers then sent random pipelines through each package, while the same servers lost, refused, delayed and moved one request in 25. That load is not in the suite, since it cannot be repeated exactly. It found five bugs, which are now scenes:

- **go-redis ran writes twice**, by a mistake in the fix of clients9-5. A slow try leaves the hook without calling the next, and go-redis then gives the hook's error to every command that has none. So one stand-in's `NOTRUN` became the answer of writes that had run. The hook now returns no server's error there (`after_a_silence_only_the_writes_that_have_not_run_are_run`).
- Lettuce followed a redirection although a later write had run with its reply lost. It now follows one only while nothing flies behind it (`nor_does_it_if_the_later_reply_is_lost`).
- Jedis chose a node for each request of a try, so one slot's writes could go to two nodes. By reading, redis-py could too, if another thread changed the map meanwhile (`one_try_sends_a_slots_writes_to_one_node`).
- The stand-in for a pop of valkey-go had no deadline (`a_pop_that_is_settled_has_a_deadline_too`).
- valkey-go's one redirection still swaps two writes if the lane goes back before it is followed. [5110](5110-valkey-go-swapped-two-writes.md) has the fix.

## Wrong guesses

- A fork in C from a worker thread hung once, since another thread was waiting for the interpreter. The player now forks when it has one thread.
- Scripts that name no key were first given one common tag. At the nodes, the one that needed no redirection would then have failed all those before it.

## What it does not check

It asserts no speed (4402 has the figures). Its deep pipelines only have a limit of 100 s, which the quadratic work of ioredis and Lettuce passed, and Go's did not. Lettuce's source at 7.9 was not at hand, so its behaviour comes from the scenes.
