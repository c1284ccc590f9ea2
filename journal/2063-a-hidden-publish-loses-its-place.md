# 2063 A hidden PUBLISH loses its place in its pipeline

Subject: clients. Kind: bug. State: current.

A script that is rolled back for publishing unannounced can be overtaken by a later publisher of the same pipeline, with no fault.

**Who found it.** A test by someone who did not write [the mechanism](2250-a-publisher-leaves-a-node-only-once-that-owes-nothing.md). A pipeline has script A in one slot and script B in another, and A hides its call. The subscriber gets B's message, and is closed without A's. Each case showed in 6 runs of 6, and its control in none.

|case|cause, by reading|
|---|---|
|B hides its call too, but has published before in a `MULTI`.|`Part::of` knows that B has a message. The session admits it to the wave by `Publishing::of`, which does not know, so B goes in the first try beside A.|
|A is a long script.|A's first try gets `LONGREQUEST`, and B's gets `UNDECLARED`. So only B is known to have a message, and it runs in the second try. `MOVED`, `TRYAGAIN` and `NOSCRIPT` should do the same.|

**The mend.** It is one rule, in `gateway-core/src/pacing.rs`: a message is sent only while every earlier open part that may write or publish is in its own slot. The session ends a wave by the same test, which now only saves tries.
The mend that was first proposed took the slot of messages from the first part that may publish. By reading, that still lets the third part of `a, b, a` pass the second.

**Also seen.** A pipeline of an `EVAL_RO` that hides `PUBLISH`, and then a `GET` of its key, gives the script a true `TRYAGAIN` in calm. Valkey forbids that call in `EVAL_RO`.
The gateway gave up any write that a later request had passed, though it already ran a later *read* again behind an earlier read. It now does that behind a write too, and gives up only behind a later write.

**Tests.** `no_publisher_passes_a_script_that_hides_its_call` and `a_reading_script_that_hides_its_call_is_answered_before_a_read_of_its_key`.
