# 4200 A fork deleted keys of other slots

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-1. A long script added keys while another client wrote keys of the next slot that had just expired. Over 4,400 of 5,000 confirmed keys were gone.

**Cause.** An insert reclaims expired keys near it before the index grows. A lane with a snapshot forbids that, but a fork has no snapshot of its own, so it reclaimed them. Its journal then removed whatever those keys held by the commit.

**Fix.** The question is now the memory's own (`TxnMemory::holds_expired_keys`), and a fork always says yes. `BatchBuilder::push`, through which every effect passes, asserts that the key is of the locked slot. A breach is a contained panic that changes nothing.

**Cost.** A fork's index may split where it could have been cleaned. That index is thrown away.

**Tests.** `a_long_script_deletes_no_key_of_another_slot_that_had_expired_and_was_written_again`. The seeds catch the planted bug `fork-keeps-to-slot`: see [4203](4203-seeds-that-share-a-lane.md).
