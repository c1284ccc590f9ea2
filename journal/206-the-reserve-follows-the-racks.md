# 206 The reserve follows the racks

Subject: map. Kind: bug. State: current.

A full cluster in four racks was never repaired.

**How it showed.** A cluster in four racks at 6+2 that was filled to the guide's size was never repaired after one death. Its stripes refused writes
and deletes while the other racks had a fifth free, and `status` had given no warning.

**Cause.** The room for two hosts was spread over the pod. But a rack holds at most m lanes of a stripe, so here a lost lane can go only to its own rack.

**Fix.** Each node works out from the map which two hosts would bring it the most, if every lost lane were shared evenly among the nodes that may take it,
and keeps room for that (`rack_reserve.rs`). That covers uneven racks and groups with one rule. Other pods count as takers, since they get what a pod has no room for.

The controller also places the lanes of the fullest hosts, and of the tightest racks, on trial (`rehearsal.rs`). `status` warns if one or two hosts could not be repaired,
and says whether room or a host is lacking. Twelve hosts in four racks cannot repair two of one rack however empty they are, so the guide now asks for sixteen.

We did not let an heir crowd a rack. If the old holder was only paused, the loss of that rack would then take three places, and saved writes with them.

**Cost.** Room, in few racks. Lanes may fill this much of the nodes' memory at 6+2, where 24 hosts without racks fill 0.72 to 0.76:

|racks × hosts|4 × 4|4 × 6|5 × 3|5 × 5|6 × 4|4 × 60|
|---|---|---|---|---|---|---|
|share|0.41|0.50|0.62|0.66|0.69|as without|

In a cluster of several pods and four racks, two deaths in one rack of a pod fill that rack's other nodes there before lanes go to other pods. Their keys may then get `OOM` early.

**Tests.** `a_full_cluster_has_room_for_any_two_hosts_whatever_its_racks`, `a_loss_that_could_not_be_repaired_is_warned_of_beforehand`, `a_full_cluster_in_few_racks_repairs_two_hosts_of_one_rack`.
