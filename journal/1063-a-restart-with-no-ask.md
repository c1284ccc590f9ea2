# 1063 A restart with no ASK

Subject: failures. State: current.

A restarted node gets its data lanes in one version, and is shown to clients only once it has read that, so a rolling restart refuses no write; with eight cores a pod then meets nearly every goal.

**The problem.** A client that follows only `MOVED` got about 5,000 errors in ten restarts, and waited for 4 s ([963](963-a-client-that-follows-no-ask.md)). A copy that follows `ASK` logged each one. All 298 came from nodes that had already been restarted.
Lanes came back in twelve rounds, and clients connected after the first. So each connection was older than most of the returns.

|option|verdict|
|---|---|
|Close such a client early, if it has no watch.|It is still a guess, and could cut an old redis-py's pipeline. The errors would stay.|
|Trust a connection that is younger than any client's timeout.|It keeps the promise's words, but drops a guard that the simulator checks.|
|Keep the port closed until the lanes are back.|Stock clients would spend their tries on it.|
|**Have no client connect before the last return.**|Built. No rule on late writes changes.|

The others were reasoned. The design has two parts, which were not measured apart.

- **One round for data lanes**, within the old bound of 8 MiB. Parities keep [their twelve](840-a-planned-stop-hands-its-lanes-over.md), since each has missed k times as much.
- **The other nodes wait.** A trace showed the new process reading its first map up to 10 ms after they had. So they hold `MOVED` to it, and the commands that show the slots, until a map calls one of its lanes whole, or for 0.1 s.

## Every fault

The pod is that of [880](880-roll-calls.md). Four ran side by side on a quiet machine, on **eight** cores each, with release builds. No answer was wrong.

|fault|runs|longest wait, s|pod time lost, ms|read p99, ms|protected, over the floor|goals|
|---|---|---|---|---|---|---|
|silent|3|0.16 to 0.17|14 to 23|4.4 to 5.8|1.80 to 1.97|0.2 s, 50 ms, 8 ms, 2.5|
|two|9|0.16 to 0.24|48 to 117, and once **381**|5.8 to 9.4, and once **15.8**|1.86 to **2.59**, median **2.21**|0.25 s, 150 ms, 15 ms, 2.2|
|kill|3|0.07|6 to 13|||0.2 s, 20 ms|
|rolling, before|3|3.9 to 4.5|452 to 676||||
|the same, following `ASK`|3|0.05 to 0.08|28 to 33||||
|rolling, after|6|0.06 to 0.07|34 to 41, with no error|||0.25 s, 130 ms|
|pause|3|**3.0**|25 to **34**|||0.2 s, 30 ms|
|the same, following `ASK`|3|0.15 to 0.16|12 to 15||||
|starved|3|0.09|36 to 49|||500 ms|
|lossy|3|0.74 to 0.88|46 to 108|||1 s, 300 ms|
|noisy, following `ASK`, of which none came|3|0.57 to 0.59|857 to 929|||1,000 ms|

The silent host, the kill, the pause, the noisy hosts and three runs of two deaths preceded this change, but had [the new pacer](1060-a-rebuild-on-shared-cores.md).
**Most of the gain over [962](962-owners-stay-while-stops-are-brief.md) is probably the cores**, since those pods had four. On four, the rolling restart lost 597 ms with a client that follows `ASK`. So [961](961-what-a-change-of-the-map-costs.md) guessed rightly.

## What is left

A client that follows no `ASK` still waits for 3 s wherever a connection really is older than a return. That is so after a pause, at an heir that gets the same lane in a second rolling restart, and after a restart that has missed over 8 MiB.
Nothing but a reply to the refusal, or a new connection, can show that such a write is recent.
