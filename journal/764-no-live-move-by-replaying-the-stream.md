# 764 No live move by replaying the stream

Subject: operating. State: replaced by 891.

The documents no longer advise a live move with a tool that replays the source's stream, and the only safe way in stops the writes.

**How it showed.** A prototype followed a Valkey as its replica, and passed the stream on. When the copy outlasted the sessions, all 5,000 lost their user and token. Stripewell expired each copied key before its refresh arrived, and a later `HSET` created part of it again. Every key existed, so the advised comparison of `DBSIZE` passed. RedisShake itself was not run.

**Why the tests missed it.** They replay the stream at once, with a clock that stands still.

**What a safe move needs.** Lanes that expire nothing while they import, as under Valkey's `import-mode`, and the source's offset in the same delta as the writes that it covers. The prototype did both from outside: 0 of 10,000 keys differed through two kills, and 141 to 395 without the offsets. [The live import](891-a-live-import-as-a-client-of-the-lanes.md) now does both.
