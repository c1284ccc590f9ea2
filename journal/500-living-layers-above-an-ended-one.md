# 500 Living layers above an ended one

Subject: failures. Kind: bug. State: current.

They give way too, in a stripe with no quorum.

**How it showed.** In seed 500297 a 2+3 stripe served nothing for good, though all five of its hosts ran and two held nothing of use.

**Cause.** It was taken for [the cost of a narrow code](201-a-long-pause-counted-as-a-failure.md), but was a circular wait. An owner had ended, and two of its heirs had been paused, so their hosts had layers.
Two parities had died, and only those hosts were free. The last heir's cut was not saved, and needed one more witness. So it was never rebuilt, and the layers never went.
[414](414-layers-that-kept-idle-hosts-from-a-narrow-stripe.md) let only the ended layer give way.

**Fix.** A return skips no layer, so a place with one ended layer has no use for any. In a stripe with no quorum they all give way, and stay in the map.

**Cost.** That of 414: if the ended process did live beside its successor, a host could have two places.

**Still open.** The wait remains if nothing shows that the place has failed: its missing layer had a state directory, or no process has taken its port. One more host ends it, and no key is lost.

|considered|why not|
|---|---|
|Let any layer give way.|If the missing layer was only away, one host would have two places that count, and m failures could lose data.|
|Take a successor without the lane for proof that the directory is gone.|It may have been started on another directory, or have yet to begin a lane that it missed.|
|Rebuild the heir before its cut is witnessed.|It may not be called whole until then, or the layers would go while the next owner could still choose another cut.|

**Tests.** `the_layers_above_an_ended_one_keep_no_heir_from_a_stripe_that_serves_nothing`, and for what is open `known_bug_a_narrow_stripe_keeps_an_idle_host_for_a_layer_above_a_lost_state_directory`.
