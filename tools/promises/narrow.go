package main

// Episodes for narrow codes with spare hosts, where the holders that a stripe leaves behind could go on without it.

import (
	"fmt"
	"slices"
	"syscall"
)

// holdersFirst gives the living hosts in a random order, but for the holders of one stripe, which come first.
func (r *run) holdersFirst() []*machine {
	stripes := r.status().Stripes
	must(len(stripes) > 0, "status showed no stripe")
	places, hosts := oneOf(r.rng, stripes...).Places, shuffled(r.rng, r.liveHosts())
	if r.rng.Intn(2) == 0 {
		places = shuffled(r.rng, places)
	}
	rank := func(host *machine) int {
		if at := slices.IndexFunc(places, func(it place) bool { return it.Host == host.name }); at >= 0 {
			return at
		}
		return len(places)
	}
	slices.SortStableFunc(hosts, func(a, b *machine) int { return rank(a) - rank(b) })
	return hosts
}

// uneven parts just under half of the hosts, with k holders of some stripe, from the others. Their controller
// acts first. The store then forgets what it did, and the controllers of the greater side act.
func uneven(isRejecting bool) func(*run) {
	return func(r *run) {
		for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
			r.awaitMoves()
			hosts, first, later := r.holdersFirst(), r.controllers[:1], r.controllers[1:]
			lesser := slices.Concat(hosts[:r.k], hosts[len(hosts)-max(0, (len(hosts)-1)/2-r.k):])
			endControl := r.begin(noControl, "only control0 runs, and will be on the lesser side")
			each(later, (*machine).kill)
			sleep(3)
			must(r.snapshotStore(), "etcd gave no snapshot")

			side := slices.Concat(lesser, first)
			near := append(ips(side...), clientIP(1))
			far := r.others(slices.Concat(near, ips(r.etcds...))...)
			answer := oneOf(r.rng, "with icmp type port-unreachable", "with tcp reset")
			var endSplit, mend func()
			if r.rec.tested("P9"); isRejecting {
				endSplit, mend = r.begin(away, "split off by a firewall that rejects "+answer, lesser...), r.reject(side, far, answer)
			} else {
				endSplit, mend = r.begin(away, "split off", lesser...), r.drop(near, far, 100, true)
			}
			// In the longest wait, the lesser side may drop the others from its map.
			sleep(oneOf(r.rng, 1.5, 3, 13))

			each(first, (*machine).kill)
			r.setStoreBack(false, later)
			sleep(oneOf(r.rng, 2.0, 4))
			if r.rng.Intn(2) == 0 {
				r.begin(harmless, "control0 runs again, still on the lesser side")()
				each(first, r.start)
				sleep(2)
			}
			together(mend, endSplit)
			each(first, r.start)
			endControl()
		}
	}
}

// dwindle destroys m holders of a stripe, again and again, for as long as the living hosts can hold one.
func (r *run) dwindle() {
	for len(r.liveHosts())-r.m >= r.k+r.m {
		r.destroySome(r.holdersFirst()[:r.m], oneOf(r.rng, 0, 0, 0.1, 0.6))
		if !r.settle(true) {
			return
		}
		sleep(oneOf(r.rng, 0, 4, 11.0))
	}
	r.destroySome(r.holdersFirst()[:r.m], 0)
	sleep(8)
}

// dwindleFast does the same as soon as each repair has ended, so that the dead are still listed in the map.
func (r *run) dwindleFast() {
	r.options.repairRate = GiB
	r.setRepairRate(r.options.repairRate)
	for len(r.liveHosts())-r.m >= r.k+r.m {
		each(r.holdersFirst()[:r.m], func(host *machine) { r.destroy(host, true, true) })
		if !r.settle(true) {
			return
		}
	}
}

// mostDown kills more than half of the hosts, of which up to m lose their directories. The others come back one by one.
func (r *run) mostDown() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(r.rng.Intn(2) == 0) {
		each(r.deadHosts(), r.revive)
		sleep(oneOf(r.rng, 0.2, 3))
		hosts := r.holdersFirst()
		down := slices.Concat(hosts[:r.m], hosts[len(hosts)-(len(hosts)/2+1+r.rng.Intn(2)-r.m):])
		lost, length, stagger := r.rng.Intn(r.m+1), oneOf(r.rng, 1, 4, 13.0), oneOf(r.rng, 0, 0.3, 1.5)
		r.begin(harmless, fmt.Sprintf("%d hosts of %d go down", len(down), len(hosts)))()
		bodies := []func(){func() { r.destroySome(down[:lost], 0) }}
		for i, host := range shuffled(r.rng, down[lost:]) {
			bodies = append(bodies, func() { r.restart(host, syscall.SIGKILL, length+stagger*float64(i)) })
		}
		together(bodies...)
		// Those that were destroyed stay so for longer than a key may be out.
		sleep(9)
	}
}
