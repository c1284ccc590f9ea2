# 5001 Wide recordings

Subject: failures. Kind: bug. State: current.

A recording that keeps an heir off the only free host gets copies on m+1 hosts, and the heir is then chosen.

**Found by** zones9-4, as a cost of [4301](4301-n-hosts-take-n-places.md). Five of nine hosts were destroyed, 8 s apart, and 8 to 10% of the keys were lost. Release 0.4.0 had lost none.

**Cause.** Two hosts that share a recording may have only one more place between them. The second heir was refused for the sake of a holder that would never come back.

|option|verdict|
|---|---|
|Let the heir fill, and switch if the stripe is no worse off.|This was 4301's plan. But the stripe is always worse off if both absent holders are only away: the recorders' two hosts then take three places. That is zones8-1 again.|
|Lift the bar for holders whose ports are closed.|A guess. A destroyed host is silent, and a restarting one has closed ports.|
|Move the recording to other hosts.|All five that are left have a place.|
|Let a whole stand-in serve decodes.|It changes the proofs of leases and witnesses, and a parity has no stand-in.|
|**Give the recording a third copy, and a third recorder.**|Built. No m hosts can then take it, so it bars none, and writes go on.|

`Exposure` needed no new case: a part has a list of hosts, and sets of over m are not tried. The ended layers are widened by [copies](5000-a-recording-is-copied-again.md). The running pair ends, and m+1 recorders begin. All of that waits until the second holder has been away for 3 s.

m+1 recorders could also let a zone with no free host take writes. That was left out, since it would take half as much again for every recording of an outage. They are used only where heirs want a pair's hosts, or have them.

**Cost.** It needs cluster version 5, and below that the bar stays. At m = 2 a stripe that can be rebuilt beside recordings has only one recorded place, so its three copies take less than the four of a lost zone. At m = 3 it may have two, and their eight copies take a third more than a lost zone's six.
The place gains a layer, and its writes are held for three or four versions of the map. If a wide recording's hosts all have places, damage on one of them can cost two.

**Tests.** `hosts_that_are_destroyed_one_by_one_are_rebuilt_beside_recordings`, `no_pair_of_hosts_takes_keys_with_it_after_heirs_on_both_recorders`, and the controller's `recordings_for_a_host_that_is_gone_keep_no_other_hosts_lanes_from_being_rebuilt`.
