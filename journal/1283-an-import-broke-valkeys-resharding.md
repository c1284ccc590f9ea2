# 1283 An import broke Valkey's resharding

Subject: operating. Kind: bug. State: current.

An import passes over `CLUSTER SETSLOT`, and both switches refuse while a slot of the source is half moved.

**Who found it.** A developer (a model), who moved slots during whole moves from Redis 7.0, Redis 8.8 and Valkey 9.1.

**How it showed.** `redis-cli --cluster reshard` failed on Valkey with `NOREPLICAS`, and left a slot open. The import stopped with "unknown subcommand". After a new copy, `cut-over` and `go-back` both went ahead with that slot still open.

**Cause.** Valkey replicates `CLUSTER SETSLOT`, and waits until every replica has confirmed it. The import took it for a write that it could not apply. Only the first check of a source asked whether a slot was open, and the guide had a warning for the rest of the move.

**The fix.** The command changes no key, so the import confirms it. It still stops at the first key of a slot that was another master's. Each switch asks every master for its slots, before it compares and again in its pause.

**Left open.** An import that stops hangs up, and a `SETSLOT` that is waiting for it just then still times out, as it does when any replica leaves. Valkey would not wait for a replica that names no version, but it then sends no field's expiry in a snapshot. Connecting again with no version after each copy would rest on the source's backlog, and was not tried.

**Test.** `a_slot_can_begin_to_move_in_the_source_and_then_stops_both_switches`.

**Cost.** One more round trip in the pause of a cluster's switch.
