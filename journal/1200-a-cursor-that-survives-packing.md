# 1200 A cursor that survives packing

Subject: clients. State: current.

A cursor means "the members whose names hash to at least this" in both forms of a collection, and a draft refuses members that come out of order.

**Who found it.** Two testers (models), of a node's core and of the types, as core-1 and types-1.

**How it showed.** `ZREMRANGEBYRANK` cut a set to 300 members, and a `ZUNIONSTORE` with a large set followed at once. The union was acknowledged with up to 235 members twice. Compaction then panicked in the owner, and in each heir. A `COPY` of a hash whose fields expired lost or doubled fields.

**Cause.** A long request locks its keys against writes, and took that to mean that they keep their form. But maintenance sweeps trimmed members and expired fields, and then packs what is left. `CollectionView::scan` showed a packed collection whole, whatever the cursor, which is right only for `ZSCAN` and its kin. So the merge got its earlier members again, and `Tree::append` compares no keys.

## The fix

|option|verdict|
|---|---|
|Keep maintenance off locked keys.|No. A look-up also expires fields, and reshapes, backups and the live move hold no lock.|
|Start again if a source has been packed.|No. Each reader would need the rule, and the next one would forget it.|
|Let `scan` honour the cursor in a packed collection.|Chosen. Every reader gets it through `scan` or `read_piece`. The commands that copy Redis's shortcut pass a cursor of 0 themselves.|

The other places that a reader keeps across transactions are ranks: in a sorted set, a list, a stream or its side table, and offsets in a string. Packing keeps a sorted set's ranks, and maintenance changes none of the others.

Four assertions now stand between a mistake of this kind and a commit. A scan never goes back, and shows a set's length in members. Each key that is appended to a tree is above the last. A draft has as many members as its request has counted. [1201](1201-a-panic-costs-one-request.md) says what a failed assertion costs.

**Cost.** One comparison for each member that is stored in slices, and a hash for each member of a packed collection that is read from a cursor.

## Tests

- `every_sliced_plan_is_right_whatever_maintenance_does_between_its_steps` runs 37 forms of request with six seeds each. Every step ends its slice, and maintenance, expiries, waits and absent pages come between them. The model runs the same command in one turn. Without the fix, its first case stored 775 members for 743.
- `pieces_have_each_member_once_although_their_collection_is_packed_between_two` covers the readers of pieces.
- `a_draft_takes_no_member_twice_or_out_of_order` covers the assertions.
