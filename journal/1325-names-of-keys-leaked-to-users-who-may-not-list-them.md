# 1325 Names of keys leaked to users who may not list them

Subject: security. Kind: bug. State: current.

Events follow the rules on keys, and a forbidden scan cannot be got round.

**Found** by reading, by testers of the gateway and of rights (models). Events of keys showed every name to any subscriber. `CLUSTERSCAN` worked after `-scan`, and a gateway's `KEYS` after `-@dangerous`.

**Cause.** Redis checks only the channel of an event. `CLUSTERSCAN` is a command of its own, which a file from Redis cannot name, and a gateway runs `KEYS` by means of it.

**Fix.** A node delivers an event only to users who may read its key. `-scan` takes `CLUSTERSCAN` too. A gateway asks a node whether the user may send `KEYS` or `SCRIPT EXISTS`.

**Cost.** A listener with no rule on keys hears no events until it is given one, such as `%R~*`.

**Test.** `a_subscriber_hears_only_what_its_present_user_may_know`, `a_user_that_may_not_scan_may_not_scan_the_cluster_either` and `a_gateway_s_client_keeps_no_right_of_its_former_user`.
