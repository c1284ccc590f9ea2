# 1280 A reset of the statistics leaves a trace

Subject: operating. Kind: bug. State: current.

The move runs a command that no application uses, and trusts a server's counts only while they include that call.

**Who found it.** The author of the checks for evictions and for Sentinel's saves (a model), who left it as a known issue.

**How it showed.** After `CONFIG REWRITE` and `CONFIG RESETSTAT`, `go-back` left an unsaved fence in the server's file, and the server restarted closed. A reset just after an eviction let `go-back --compare` miss the lost keys.

**Cause.** A count of zero was read as "never".

## The fix

Raising a fence runs `ACL HELP`, and `go-back` runs `CLIENT HELP` before it compares. If the first call is no longer counted:

- `go-back` compares every key, whatever `--compare` says.
- It saves the users if that is harmless. Otherwise it opens the source, and fails with the reason, since a rewrite could expose a password that nobody has exposed yet.

If the second is no longer counted, the master is treated as one that has evicted keys since its comparison.

The same mistake was in the count of stray writes, where a count that had fallen read as "none". A master that is open with such a count is now reported.

Watching for a total that falls was the other option. It needs a memory of the last total, which a node's death or a second run of the command loses, and a busy server soon passes it again.

**Tests.** `a_reset_of_the_sources_statistics_does_not_leave_the_fence_in_its_file` and `a_key_whose_loss_a_reset_has_hidden_is_missed_by_no_sample`.

**Cost.** A restart looks like a reset, so `go-back` compares every key after one too. Somebody who types `ACL HELP` after a reset hides that reset again.
