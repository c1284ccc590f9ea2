# 1218 A damaged tree is never followed

Subject: failures. Kind: bug. State: current.

A damaged collection is dropped without a look at its nodes, since its references may lead to other keys' bytes.

**Who found it.** A tester of the fixes to values (a model), as mended-values-1.

**How it showed.** Release 0.2.0 saved a malformed union and trimmed it. After the upgrade the key was deleted, as the runbook says. In 103 rounds, the lane's maintenance stopped 36 times, and other keys were lost once. One backup could not be verified or restored.

**Cause.** [1202](1202-sets-that-were-saved-out-of-order.md) guessed that such a tree's nodes are sound. But the sweep of 0.2.0 found a leaf by rank and its parent by key. In a tree that is out of order, it freed one leaf and replaced the reference to another. Deleting the tree then freed bytes that other keys had taken.

## The fix

|option|verdict|
|---|---|
|Check each node's trailer before it is freed.|No. Freed bytes keep their trailer while their start is reused.|
|Read every leaf before it is freed.|No. Every deletion of a large value would pay for it.|
|Drop the trees, and survey the lane for what is free.|Chosen. The anchor and the header always count the same bytes, so their difference is exact whatever the tree has lost.|

- While a marked key exists, the survey waits at it, and nothing is compacted.
- A new owner's first audit takes the lane's steps of maintenance, so that no sweep comes before it.
- The audit catches its own panics, and takes them for damage. A listing skips a leaf that lacks its trailer, cannot be decoded, or has names in no order.

**Left open.** Requests are served before the audit has reached their key, and a key that was deleted by then is still freed by its references. To hold requests would add the audit's time to every failover. The same tester found that a set which 0.2.0 has packed with its repeats is never audited (mended-values-2). That would take decompressing every small collection at each takeover, and a packed record has no room for a mark. [1220](1220-a-suspect-lane-is-checked-before-use.md) has since closed both.

**Tests.** `a_set_with_a_leaf_that_another_key_has_taken_is_deleted_with_no_harm_to_that_key`.

**Cost.** In a lane that has had a large value, expiry and compaction begin only after a new owner's audit.
