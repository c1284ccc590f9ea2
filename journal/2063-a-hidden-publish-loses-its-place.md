# 2063 A hidden PUBLISH loses its place in its pipeline

Subject: clients. Kind: bug. State: open.

A script that is rolled back for publishing unannounced can be overtaken by a later publisher of the same pipeline, with no fault.

**Who found it.** A test by someone who did not write [the mechanism](2250-a-publisher-leaves-a-node-only-once-that-owes-nothing.md). A pipeline has script A in one slot and script B in another, and A hides its call. The subscriber gets B's message, and is closed without A's. Each case showed in 6 runs of 6, and its control in none.

|case|cause, by reading|
|---|---|
|B hides its call too, but has published before in a `MULTI`.|`Part::of` knows that B has a message. The session admits it to the wave by `Publishing::of`, which does not know, so B goes in the first try beside A.|
|A is a long script.|A's first try gets `LONGREQUEST`, and B's gets `UNDECLARED`. So only B is known to have a message, and it runs in the second try. `MOVED`, `TRYAGAIN` and `NOSCRIPT` should do the same.|

**The mend to try.** It is one rule for both, and is not built. In `choose_parts` of `gateway-core/src/pacing.rs`, take the slot of messages from the first open part that *may* publish, and not from the first that is known to. Hold back the parts of other slots that have a message.

**Also seen.** A pipeline of an `EVAL_RO` that hides `PUBLISH`, and then a `GET` of its key, gives the script a true `TRYAGAIN` in calm. Valkey forbids that call in `EVAL_RO`.
