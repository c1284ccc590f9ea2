# 834 A lost zone

Subject: failures. State: replaced in part by 2550.

With `lost-rack rebuild`, the living zones take a lost zone's lanes after 10 s, which brings writes back and gives up the lost zone's copies, so it is off by default.

> **Replaced in part by [2550](2550-recorders-for-a-lost-zone.md):** the default.

**Problem.** At 4+2 in three zones, each zone has two lanes of every stripe. Losing one loses no key, but no rack may hold more than m lanes, so no place gets an heir. In a prototype's run of 15 nodes, 84% of writes were refused, with hosts and room to spare.

|option|verdict|
|---|---|
|Wait for the zone.|The default. Nothing is saved meanwhile, so the zone's pages stay valid, and any two zones have every key.|
|Crowd the living zones at once.|The prototype. Writes resumed in 0.6 s. But a zone that was only restarting had a third of all data rebuilt and moved back.|
|Crowd them, and keep the lost zone's layers.|Not built. Once an heir is whole it no longer records what its layer has missed.|
|**Crowd them after 10 s, if the operator has chosen that.**|Built.|

**The design.** It applies only while the living racks have fewer than k+m places at m each, and only to a provisional place whose last holder has been away for 10 s. The racks that are left share each stripe evenly, and each lane still has a host of its own.
No new code moves the lanes back: a lane in a crowded rack was already misplaced. `status` says `degraded` until then.

On real processes, with the same 15 nodes on a shared machine, every write was served 20 s after the zone was killed.

**The price.** Three lanes of six are in each living zone, and the lost zone's are dropped. A second lost zone then loses data, even if the first returns intact.

**Not done.** No room is reserved for this, so a cluster that is over two thirds full rebuilds only some stripes, and the others go on refusing writes. The simulator's seeds do not turn the setting on, and `status` does not show it.

**Pods that all return at new addresses.** A prototype recognised a restarted node by its lanes, because every key stayed out when the controller and all nodes came back elsewhere. It is not needed since the vote: a restarted node keeps its votes, so the restarted nodes are a quorum and take their lanes back.
On a shared machine, eight nodes at 4+2 were protected 5 s after they had all been stopped, with no key out, whether known by name or by address. The former members stay listed until they time out.

**Tests.** `no_zone_is_crowded_by_default_or_for_a_zone_that_is_soon_back` and `the_living_zones_take_a_lost_zones_lanes_if_asked_and_give_them_back`.
