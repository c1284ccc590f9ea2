# 222 A flip during a transaction was sealed in

Subject: protocol. Kind: bug. State: current.

The commit verifies its pages once more.

**How it showed.** A bit flipped in a page while a script that had written there was still running. The wrong value passed every check, and the scrub changed the parities to match.

**Cause.** A page was verified at its first touch, and hashed anew at the commit.

**Fix.** The commit computes the new checksums, takes the delta out, and verifies every page that the transaction has touched against the old ones. If one fails, it is rolled back, and runs again once the page is decoded.
Pages that were only read count too, since their bytes may have been copied.

**Cost.** A write hashes each of its pages once more, and applies its delta twice more.

**Test.** `a_bit_that_flips_during_a_transaction_is_not_sealed_in`.
