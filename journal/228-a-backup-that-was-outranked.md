# 228 A backup that was outranked, and said that it was current

Subject: backups. Kind: bug. State: current.

An owner lists the backup, and ranks above what it finds.

**How it showed.** `stripewell backup` said that every write was stored, and a restore gave every key an earlier value. It took a recovery on an older map with a controller's clock behind,
a controller that slept through a lost timeline, or only a recovery that was rehearsed on a copy of the map.

**Cause.** A checkpoint's rank was its owner's incarnation, and the highest wins. Incarnations of different timelines are ordered only by clocks ([135](135-versions-that-outlive-a-timeline.md)).
An owner checked that its checkpoint existed, but never that a restore would take it.

**Fix.** The third option of 135. A lane counts as backed up only once a listing, begun after its lease had held, shows no other log's checkpoint above the owner's. The listing is repeated every 5 s and before each round.
An owner that is outranked waits for its lease again, and copies the lane under the next *generation*, which now leads the rank. The incarnation stays in the rank: a successor lists later than the owner that it replaced,
so it takes at least the same generation, and wins the tie however late the other's manifest lands.

**Cost.** One more number in a checkpoint's name. Each node lists the manifests every 5 s, or at about a thousand a second if there are over 5,000. A foreign checkpoint goes unnoticed by `status` for that long, though never by `backup`: `known_bug_status_misses_a_rivals_checkpoints_until_the_next_listing`.
Two clusters with one id that both run take turns in the backup, and both say so in `status`.

**Tests.** `a_round_outranks_the_checkpoints_of_another_timeline_and_so_do_later_owners`, `the_checkpoints_of_another_timeline_are_outranked_unasked`.

## Why `status` cannot be exact

Take two runs that are alike until a moment after an owner's last listing. In one, a rival then stores a manifest. No process of the cluster hears from the store before the next listing, so `status` gives one answer in both runs,
and to be right in the second it could never call a backup current. It does not help to list the store as `status` is asked: the manifest may land before the answer does. Nor can the rival be kept out, since it has the
cluster's credentials, and a directory has no lease that would tell a living owner from one that lost its power. A true recovery must be able to write there.

So only the delay can change. To list each second would cost five times the requests, and would still not do for a backup of over 2,000 manifests, which takes longer to list.
A late answer loses nothing: the owner copies its lanes again unasked, and `stripewell backup` makes its own listing.
