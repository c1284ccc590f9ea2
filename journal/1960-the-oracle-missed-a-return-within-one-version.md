# 1960 The oracle missed a return within one version

Subject: testing. Kind: bug. State: current.

Seed 99003702 lost no protection: the layer that it dropped was that of an heir which had provably saved nothing.

**Found by** the simulator, at commit 75f425df. Later commits play that seed differently.

**How it showed.** "needless rebuild: node20 has dropped lane 0.1, which is not whole again yet".

**Cause.** At 10+2, a slow owner was replaced just after three other holders had died, so its heir could never be established. The stripe halted, and a firewall cut the heir off. Two of the dead then restarted, and said that they had never heard from the heir, which [proves its layer empty](830-an-heir-that-never-ran.md).
One plan gave the place back to the slow owner without that layer, ended the halt, and replaced the slow owner again. The oracle allowed such an omission only if a map showed the former holder in its place, and here none did.

**A wrong guess.** The two maps suggest that `replace` forgets an heir that is away. The plan's rare paths, `lane-resumed` and `slow-parity-replaced`, show the two steps.

**Fix.** The oracle also sees a return in the lowest layer's incarnation, which only a return sets to the map's own version. As before, the stripe must have been halted, and the place then counts as sound without the heir. So the checks of answers and parities convict a wrong omission.

**Cost.** None. The product is unchanged.

**Test.** `a_slow_holder_is_replaced_again_without_an_heir_that_saved_nothing`.
