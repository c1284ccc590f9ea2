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

The suite has 412 performances. It took about 80 s on three shared cores. One scene waits 32 s for a pop's second try, and the others fit beside it.

## What the scenes found in the other packages

- go-redis and valkey-go follow a `MOVED` inside a pipeline by themselves. If a lane arrives between two writes, the first went away and back, and ran behind the second. go-redis's hook now holds such a write back. valkey-go has no hook, so it may follow only one redirection.
- A `SCAN` or `DBSIZE`, and a refused `FLUSHALL`, were passed as in packages8-2.

## Wrong guesses

- A fork in C from a worker thread hung once, since another thread was waiting for the interpreter. The player now forks when it has one thread.
- Scripts that name no key were first given one common tag. At the nodes, the one that needed no redirection would then have failed all those before it.

## What it does not check

It asserts no speed. Its deep pipelines only have a limit of 100 s, which the quadratic work of ioredis and Lettuce passed, and Go's did not. Lettuce's source at 7.9 was not at hand, so its behaviour comes from the scenes.
