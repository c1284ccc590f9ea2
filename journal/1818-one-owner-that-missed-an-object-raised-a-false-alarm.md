# 1818 One owner that missed an object raised a false alarm

Subject: backups. Kind: bug. State: current.

If only one owner missed objects in a bucket, `status` said for a minute that its store was not mounted.

**Found by** a tester of the mended restores (a model), as third-operator-5. It was a regression, by [1810](1810-each-segment-looks-for-the-one-before-it.md).

**Cause.** The owner waited for new marks of most others, and those come only every minute or two in a bucket.

**Fix.** A beacon that moves after the miss is proof too. The beacon's keeper has no such proof. At first it simply did not wait. A tester of these fixes (a model) showed, as third-core-3, that this traded the false alarm for 30 s of false assurance. So the keeper now asks for marks in the beacon, and the others renew theirs at their next look.

**Tests.** `no_owner_is_called_backed_up_in_a_copy_of_the_bucket_that_it_has_filled`, `one_owner_that_misses_its_objects_copies_them_again_with_no_alarm`.
