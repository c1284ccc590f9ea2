# Bugs that the fault tests found

**With `--confirm-reads`, a halted stripe answered no reads** (torture, seed 4). Three nodes were killed, both
parities of a stripe among them. Its living owners had every page, but waited for those parities to confirm each
read, for ever. Now a lease that was asked for after the read confirms it instead, which trusts no clock either.
Test: `nodes_that_confirm_every_read_still_serve_a_stripe_whose_parities_are_dead`.
