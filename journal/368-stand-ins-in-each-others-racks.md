# 368 Stand-ins in each other's racks

Subject: rebuilding. Kind: bug. State: current.

A provisional stand-in keeps no heir out of its rack.

**How it showed.** In the simulator two owners in different racks lost their memory, and were restarted empty. Their stripe kept two stand-ins and refused writes for good, though both hosts were free.

**Cause.** A provisional place counted against two racks: its layer's and its stand-in's. Each stand-in was in the rack that the other's heir needed, and neither could be promoted there.

**Fix.** If a provisional place finds no heir, the search is repeated without the other provisional stand-ins. All layers still count.

At first the stand-ins kept their hosts, and the recorded check found the same wait there (`old-files`, seed 1100045). With no spare host, an owner died and then its stand-in, and both hosts came back empty during a halt.
Each was given the stand-in for the other's lane, and 22 of 227 stripes refused writes until a host was added. A stand-in may share any host, so an heir may now join one.

That puts no more than m places in a rack. Such a stand-in is no place: it is not whole, is no layer, grants no lease and witnesses nothing, and its stripe is not `protected`.
It is promoted only if its rack then has under m other places. If the rack dies, it takes m places and a copy that nothing counted on.

**Cost.** A stand-in whose rack or host has been filled is replaced rather than promoted, so its lane is rebuilt twice.

**Tests.** `stand_ins_do_not_keep_each_others_heirs_out_of_their_racks`, `stand_ins_do_not_keep_each_others_heirs_off_their_hosts`. The simulator checks the racks of every map.
