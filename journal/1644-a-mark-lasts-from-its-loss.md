# 1644 A mark lasts from its loss

Subject: clients. Kind: bug. State: current.

The mark of an open watch is renewed every second, so that a watch which has long been open is not lost in silence.

**Found** by the project itself, which listed it in [1030](1030-a-lost-watch-leaves-a-mark.md) with no test. A tester of gateways (a model) found its worse form, as doors-6. Another found the case of Lettuce 6.2, as second-clients-3.

**How it showed.** A watch had been open for over 10 s when its node or connection was lost. The transaction came at once on a new connection, and overwrote a confirmed write.

**The cause.** A mark expired 10 s after its `WATCH`, or after its connection's last request.

**The fix.** The node stores open marks anew each second, and dates a lost one from that. A client with no name that asks for RESP3 now gets marks too, as Lettuce before 6.3 does.

**What is left** has a test for each case now. These were only reasoned about.

|case|option|why it lost|
|---|---|---|
|The transaction comes 10 s after the loss.|Keep marks for minutes.|See 1030.|
|Only the client has seen the break.|Hold a new connection's first transaction until its twin's keepalive is answered.|That takes up to a second, which is the guide's timeout. An innocent transaction would fail with no fault.|
|A proxy closes in good order.|Count every close as a loss.|A program that gives a watch up by closing would get errors with no fault.|
|The client has another address.|Leave the address out.|See 1030.|

**Cost.** One small delta a second for each lane with a marked watch open. A watch that a program has left open for good now counts as lost when its lane moves, which can refuse one transaction in that slot. Other nameless clients of RESP3 get marks that they do not need.

**Tests.** `a_watch_that_has_long_been_open_is_not_lost_in_silence` and `a_watch_of_a_lettuce_that_gives_no_name_is_marked`.
