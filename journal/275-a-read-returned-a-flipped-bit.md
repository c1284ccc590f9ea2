# 275 A read returned a flipped bit

Subject: protocol. Kind: bug. State: current.

Reads check their pages by default.

**How it showed.** The recorded check flipped bits in lanes, and with the default flags `GET` returned damaged values.

**Cause.** Only `--verify-reads` had a read check its pages. Otherwise a flip was served until the page check came to it, for up to ten minutes.

**Fix.** Reads check their pages by default. `--no-verify-reads` brings the old behaviour back for those who trust their memory.

**Cost.** A read hashes each page that it touches, and takes a transaction rather than a direct read. In a test build on a busy machine, pipelined `GET`s of 100 B to 4 KB took about 3 µs of CPU each rather than 1.5.
The published figures and the pinned counts are of `--no-verify-reads`.

**Test.** `by_default_no_read_returns_a_bit_that_has_flipped`.
