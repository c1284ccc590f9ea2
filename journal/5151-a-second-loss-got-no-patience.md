# 5151 A second lost host got no time to be replaced

Subject: memory. Kind: bug. State: current.

**Found by** forks9-3. Once one host was lost for good, a second that came back after 8 s cost an eighth of the cache.

**Cause.** The 15 s were counted from the first loss.

**Fix.** They start again whenever a node stops serving. My first try started them when the node left the map, 5 s later. The heirs had evicted 6% by then, since they held rebuilt lanes under the first loss's aim. The aims are now also worked out again after a join, a drain or a change of the stripes.

**Test.** `each_lost_host_has_its_own_time_to_be_replaced`.
