# 237 A maze of certificates

Subject: security. Kind: bug. State: current.

Every verifier refuses a chain with many paths before it searches.

**How it showed.** A stranger sent a node 20 KB of certificates that nobody had signed, and one turn took 3.5 to 15 s of CPU time. It needed only the client port with `--tls-client-ca`, or the address of a controller that was down.

**Cause.** The search for a path to an authority tries each intermediate that has the issuer's name. Six layers of six with shared names give it its whole budget of 200,000 paths, before any signature is checked.

**Fix.** Every verifier first checks that the chain is plain: at most eight intermediates, with at most one subject repeated (`auth/src/plain_chains.rs`). It then has two paths at most. That covers clients, peers, controllers, etcd and S3.
The last two needed our own channel and HTTP client, since their libraries take no verifier.

A bound on the length alone was not enough. Four intermediates that all bear the authority's name make 65 paths, and each costs a check of a signature.

**Cost.** Other chains are refused. Of the S3 library's settings for its client, only those for timeouts, a proxy, plain HTTP and invalid certificates still apply.

**Tests.** `a_chain_with_many_paths_is_refused_before_it_is_searched`, `long_chains_and_an_authority_with_two_keys_are_accepted`, `a_stranger_at_etcds_address_cannot_have_its_chain_searched`, `a_stranger_at_the_buckets_address_cannot_have_its_chain_searched`.
