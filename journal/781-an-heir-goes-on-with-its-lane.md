# 781 An heir goes on with its lane

Subject: failures. State: current. Replaces: 411.

An heir that comes back opens its own layer again, so a restart costs neither the rebuild's progress nor a second lane's room.

**Problem.** Each restart of an heir froze its lane as a layer, and began a new one. A layer is charged its whole length, however few pages it has. So the only spare of a stripe that was over half full had no room after a *single* restart
in mid-rebuild, and the stripe refused writes until a host was added. [411](411-an-heir-that-keeps-crashing.md) had thought that it took many crashes.

|option|verdict|
|---|---|
|Drop the layers when room runs out.|It gives up an owner that may only be away, so it buys writes with protection.|
|Free the pages that a layer has decoded and not changed.|The files would need a bitmap. And a parity changes with each of k lanes: by arithmetic, a minute of Kestrel's writes touches over half of its memory.|
|Have the new heir free each page of the layer below as it gets that page.|Both parities hold differences all over, long before the fill comes by. So two lanes' room is still needed.|
|Move the layer's pages into the new lane, and leave the layer empty.|No map would change, but two lanes' files must change in one step. And a returning holder with an older map would take in an empty layer.|
|**Open the layer again.**|Built. It needs two bits in the map, and no change of any file.|

**The design.** The layers of a place add up to the place, and nothing is saved while the place has a stand-in or no holder. So the highest layer is as good as an heir that was only paused. It gets a new incarnation and keeps its origin, as a returning holder does.
`Holder::has_resumed` tells the two apart. 411 feared a new state for the leases, but they need none: a resumed heir must be recognized and told like any new one. The leases' adversary now resumes heirs too.

Four things needed care.

1. **A return that was broken off.** The former holder records which layers it has taken in, by their origins. If one of those then changed, it would pass over the change. So giving a place back seals its layers for good (`Layer::may_resume`). With that rule planted away, the former holder's pages are thrown out as too old.
   Layers of a map from release 0.1.0 count as sealed. Sealed layers can still pile up, but only by one for each return that is broken off. That stays a known issue: a data lane could simply be copied again, but a parity's differences cannot be added twice.
2. **A kill in the middle of a fill** leaves bytes in pages whose checksums say that they are zeros. A frozen layer never read those, but a resumed one adds to them. It now clears that one span first. Without that, the scrub found a wrong parity page within 30 kills.
3. **A cut that differs in a page that the heir lacks.** That can happen only if the heir's first cut was never confirmed, so that it has served and decoded nothing. It then begins its stream again.
4. **A layer is addressed by its origin**, which until now had always been an heir's incarnation too. I missed one place that relied on that, and seed 74 of the first 800 never ended a return.

**Gain.** In the script, twelve restarts at 4+2 now end in the room of one lane. One random seed in nine resumes an heir, and none of 4,000 failed for that.

**Tests.** `tools/sim/src/scripts/resumed_heirs.rs`, which kills an heir between any two stores, pauses it, and breaks off returns. No script aims at the third point.
