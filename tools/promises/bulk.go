package main

// An episode with so much data that faults fall in the middle of rebuilds, fills and moves.

import (
	"strings"
	"time"
)

// expectSoundPages scrubs a protected cluster in which no bit has flipped. A wrong page was then made by a repair.
func (r *run) expectSoundPages() {
	r.setRepairRate(GiB)
	defer r.setRepairRate(r.options.repairRate)
	r.awaitMoves()
	out, ok := r.operate(90*time.Second, "scrub")
	if r.rec.tested("P92"); !ok || !strings.Contains(out, "every page is sound") {
		r.rec.breach("P92", "a scrub did not call every page sound", "%.600s", out)
	}
}

// resetPeers breaks a host's connections to its peers again and again, with bytes on their way.
func (r *run) resetPeers(host *machine) {
	defer r.begin(away, "its connections to peers are reset again and again", host)()
	for range 4 {
		mend := r.reject([]*machine{host}, ips(r.hosts...), "with tcp reset")
		sleep(0.03)
		mend()
		sleep(0.4)
	}
}

// interruptRepairs begins a rebuild or a move, and hits its sources and heirs. Every host is both.
func (r *run) interruptRepairs() {
	for end := now() + 2*faultTime; now() < end; {
		hosts := r.someHosts(2)
		r.destroySome(hosts[:1], 0)
		sleep(oneOf(r.rng, 0.6, 1.2))
		together(func() { r.resetPeers(hosts[1]) }, func() {
			sleep(2)
			r.round([]string{"restart", "restart", "pause", "cut", "destroy"}, 2+r.rng.Intn(2))
		})
		if !r.settle(r.rng.Intn(2) == 0) {
			return
		}
		// Lanes move to the hosts that come back empty.
		each(r.deadHosts(), r.revive)
		sleep(1.5)
		if r.round([]string{"restart", "pause", "cut"}, 2); !r.settle(false) {
			return
		}
		r.expectSoundPages()
	}
	// So that the last reading decodes from what was repaired.
	r.destroySome(r.someHosts(r.m), 0)
}

// repairOnBadLinks begins a rebuild once links have turned bad. A second death may fall inside it.
func (r *run) repairOnBadLinks() {
	const length = 10
	for end := now() + 2*faultTime; now() < end; {
		hosts := r.someHosts(r.layout.hosts)
		doomed, some, gap := hosts[:1+r.rng.Intn(r.m)], hosts[r.m:][:1+r.rng.Intn(3)], oneOf(r.rng, 0, 0.7, 2)
		percent, roundTrip, rate := oneOf(r.rng, 1, 3, 8), oneOf(r.rng, 0.008, 0.03), oneOf(r.rng, "30mbit", "100mbit")
		spoilLinks := oneOf(r.rng,
			func() { r.losePackets(nil, percent, length) },
			func() { r.losePackets(some, 2*percent, length) },
			func() { r.congest(hosts, rate, length) },
			func() {
				together(func() { r.congest(some, rate, length) }, func() { r.losePackets(nil, percent, length) })
			},
			func() { each(hosts, func(host *machine) { r.lengthenRoundTrips(host, roundTrip, length) }) })
		together(spoilLinks, func() { sleep(1); r.destroySome(doomed, gap) })
		if !r.settle(true) {
			return
		}
		r.expectSoundPages()
		each(r.deadHosts(), r.revive)
		sleep(1.5)
	}
	r.destroySome(r.someHosts(r.m), 0)
}
