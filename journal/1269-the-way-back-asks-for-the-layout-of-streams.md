# 1269 The way back asks for the layout of streams

Subject: formats. Kind: bug. State: current.

A stream with a value of 16,378 bytes crashed a Redis 8 source on the way back, so the sender now has the master show its own layout.

**Found by.** A developer (a model), who looked for the mistake of backups-2 in the live move.

**How it showed.** After the cut-over, streams with values of about that length were written in Stripewell. Redis 8.8 crashed, and `go-back` had no source to return to. Redis 7.0 and Valkey 9.1 took them.

**Cause.** Servers end a listpack's item of exactly 16,383 bytes in one of two ways, and crash on the other. The sender chose by the dialect, which gave every Redis the old way.

|option||
|---|---|
|Choose by the server's version.|We know three versions, and a wrong guess for any other crashes it.|
|Build such a stream with `XADD`.|The source would have half a stream for a time, or a transaction that [a fenced server drops](1251-a-saved-fence-and-the-append-only-file.md).|
|Have the master write such a value in a key of our own, and read its `DUMP`.|Chosen. It is done once for each connection, and only if some stream needs it.|

**Test.** `a_stream_with_a_value_of_16378_bytes_crosses_in_both_directions`. It hides that a Valkey is one, which makes it a server with the new layout and a Redis's name.

**Cost.** The source has one more key for a moment.
