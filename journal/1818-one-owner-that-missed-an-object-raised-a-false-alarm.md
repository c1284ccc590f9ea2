# 1818 One owner that missed an object raised a false alarm

Subject: backups. State: current.

If only one owner missed objects in a bucket, `status` said for a minute that its store was not mounted.

**Found by** a tester of the mended restores (a model), as third-operator-5. It was a regression, by [1810](1810-each-segment-looks-for-the-one-before-it.md).

**Cause.** The owner waited for new marks of most others, and those come only every minute or two in a bucket.

**Fix.** A beacon that moves after the miss is proof too. The beacon's keeper has no such proof, and does not wait. If its bucket is an old copy, `status` can be wrong until the others accuse it, within 35 s.

**Test.** `one_owner_that_misses_its_objects_copies_them_again_with_no_alarm`.
