# 1220 A suspect lane is checked before use

Subject: formats. Kind: bug. State: current.

A lane's header shows whether an earlier release has made a large collection in it, and no collection of such a lane is used or freed until it has been checked.

**Who found it.** A tester of the fixes to values (a model), as mended-values-1 and mended-values-2. [1218](1218-a-damaged-tree-is-never-followed.md) left them open.

**How it showed.** A set that 0.2.0 had saved with members twice was served, written and freed like a sound one, until the audit reached it. Freeing it could release other keys' bytes. A set that 0.2.0 had packed with its repeats was never found: `ZREM` gave 1, and `ZSCORE` still found the member.

**Cause.** A collection counted as sound until it was proved damaged. 1218 kept that rule since a new owner could not know who had written its lane, so that the opposite rule would slow every failover down.

## The fix

An owner can know. Release 0.2.0 damages a collection only as it makes a large one, and then sets the header's `last_collection` to `last % MAX + 1`. This build stores the number plus `MAX`. The old program reads that rightly, and erases the mark exactly when it may do harm. That holds through a rolling upgrade and a downgrade, with no new format. A lane with a bare number is *suspect*. In such a lane:

- **A large collection is checked before its first use.** A request takes up to 64 steps of about 256 members, and is then held for a moment. The verdicts and the place are kept beside the free map, so they need no write, and outlive a rollback and an absent page.
- **A tree that is not known to be sound is never followed to free it.** It is dropped, and the survey finds its bytes. That covers what 0.2.0 had deleted and not yet freed.
- **A packed collection loses its repeats** at its first look-up, or in the audit. It keeps the entry that a search finds, and the log names the key. The short way of a read gives up on collections.
- **No other maintenance runs**, since a sweep or a survey follows references.
- **The audit ends the suspicion** after one whole pass. The pass is made again if a write was retracted or an unchecked key was renamed meanwhile. It deletes a draft that it did not see made, whose two trees cannot be compared.

|option|verdict|
|---|---|
|Check before use after every takeover.|No. The first request for a large set would decode all of it, in every failover for ever.|
|A bit that is set once the cluster's version is 3.|No. The keyspace would have to know that version, and nothing would be trusted until the operator raised it.|
|A mark in each sound anchor.|No. It does nothing for packed collections, which every new owner would have to decompress.|
|Refuse a packed set, as a large one is refused.|No. Its record has no room for a mark, so its lane would stay suspect and unmaintained.|

**What no build can mend.** Keys that 0.2.0 itself has written over are gone. The audit passes over a bucket that it cannot read.

**Cost.** One comparison in each look-up. Once for each lane at the upgrade: the audit decompresses every packed collection, and until it ends, each request for one sorts its names. A request for a collection of many millions can get `TRYAGAIN` until its check has ended.

## Tests

The program of 0.2.0 wrote `damaged-union-0.2.0.lane` and `packed-repeats-0.2.0.lane`.

- `a_damaged_set_is_refused_before_its_audit_and_a_sound_one_is_served`
- `a_packed_set_loses_its_repeats_at_its_first_use_or_in_the_audit`
- `a_damaged_set_does_not_escape_the_audit_by_a_new_name`
- `a_damaged_set_that_goes_before_its_audit_harms_no_other_key` and `a_damaged_set_that_an_earlier_release_has_deleted_harms_no_other_key`, with a forged reference
- `the_check_of_a_large_set_is_spread_over_several_tries`
