# 410 A stand-in that was promoted after its end

Subject: failures. Kind: bug. State: current.

Its lane, which nobody had, kept the owner from coming back.

**How it showed.** In the simulator a stripe stayed halted for good, though k of its places were on running machines that had never failed. Only `accept-loss` would have reopened it.

**Cause.** A node was made a stand-in, and was restarted before it heard of that. Its next process began no lane, since a provisional stand-in is no layer.
Within the quarter of a second that a restart is waited for, the stand-in's host lost its other place of the stripe, and the controller promoted the dead process.
Its lane, which nobody had, was now the top layer of the place. A return skips no layer, so the owner's intact pages were of no use: a pause and a restart had cost a place.

**Fix.** Only a living stand-in is promoted. A controller may learn of an end late, so a node also begins the provisional stand-ins of its earlier ids, as it does their layers.

**Cost.** An empty lane, until the stand-in is replaced.

**Tests.** `an_owner_comes_back_past_a_stand_in_that_was_restarted_before_it_knew_of_its_lane`, `a_stand_in_that_an_earlier_id_never_heard_of_is_begun`.
