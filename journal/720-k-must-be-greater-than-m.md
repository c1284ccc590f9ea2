# 720 k must be greater than m

Subject: failures. State: current.

The codes 2+2, 2+3 and 3+3 are refused, with advice on what to use for the hosts at hand.

## The problem

After m failures, what is left of such a stripe is at most half of it. It cannot tell the deaths from a partition, so it may hold no lease, and on the fewest hosts it is no quorum for the map either.
Three known issues were those codes' alone. In a prototype of the vote, all 24 failing histories of the simulator's 37,410 were at 2+2 on four hosts. They also take at least 2x, where 1.7x is promised.

## Options

|option|verdict|
|---|---|
|Keep them, with a warning.|The promises do not hold for them, and a warning is no fix.|
|Ask for k of at least m+2.|It would leave three and five hosts without 2+1 and 3+2. It does not end forks either: 466 of 600 splits forked at 4+2 and 6+2 (the prototype's figure).|
|Refuse them in the parser, or when a map is validated.|An old map must still be read, in order to be refused with the right advice.|
|**Refuse them in the flags, by one rule in `cluster`.**|Chosen. `init` takes its code from the controller, which now does not start with one of these.|

The advice is 2+1 from three hosts, 3+1 from four, 3+2 from five, 4+2 from six and 6+2 from ten. `up` knows its hosts, and names one code. A controller that has yet to hear a node lists them all, and names one when it finds too few hosts for its code.

A controller used to ignore a `--code` that was not its cluster's. It now warns in its log and in `status`. It does not exit, since a stale setting must not leave a cluster with no controller.

## What it cost

Four hosts can no longer survive two failures. The real-process tests that ran at 2+2 run at 3+2 with one more node, and so with as many spares. The test of the warning about worse compression needs 11 batches of records in place of 8 to fill its cluster as far.

## The known issues

Each of the three was played again at k = m+1, in the simulator's `scripts/fewest_holders.rs`, and passes there: `k_holders_serve_every_key_with_no_spare_host`,
`an_heir_is_rebuilt_though_the_only_idle_host_has_a_layer_above_a_lost_one` and `an_ended_process_is_not_given_its_place_back_beside_its_successor`.

## Tests

`a_code_with_no_more_data_than_parity_is_refused_with_one_to_use`, `the_advice_is_an_allowed_code_that_fits_the_hosts`, `a_code_that_differs_from_the_clusters_is_warned_of`.
