# 213 Protected, with three lanes on a host

Subject: operating. Kind: bug. State: current.

Slack counts hosts, and a crowded stripe is degraded.

**How it showed.** Two nodes were restarted on their state directories with the `--host` of a third. `status` said that any two hosts could fail, and that one host's death lost 38% of the keys.

**Cause.** A lane is given back whatever its node's labels, which is right. But the status counted places, and looked at no label.

**Fix.** A stripe's slack is how many hosts it can lose, taking those with the most places first. One that breaks the rule for hosts or racks is `crowded` and `degraded`, so `safe-to-stop` says no. Planned moves already spread it out where there is a host for that.

**Cost.** A field in the status.

**Tests.** `lanes_that_share_a_host_are_one_failure`, `a_stripe_with_too_many_lanes_in_a_rack_is_degraded_until_they_have_moved`.
