package main

// Episodes in which one zone of three is lost, and the other two record the writes that it misses.

import (
	"slices"
	"syscall"
)

// How soon every key must take writes again, with the second that a pod of pausing hosts may add.
const zoneOutage = 4 * second

func (r *run) zoneHosts(zone int) []*machine {
	return slices.DeleteFunc(r.liveHosts(), func(host *machine) bool { return r.rackOf(host.index) != zone })
}

// leaveZone takes a zone away with its memory intact, and with its controller and its member of etcd.
func (r *run) leaveZone(zone int, how string) (bringBack func()) {
	hosts := r.zoneHosts(zone)
	all := slices.Concat(hosts, r.controllers[zone:][:1], r.etcds[zone:][:1])
	end, mend := r.begin(away, "a zone is "+how, hosts...), func() {}
	r.rec.tested("P9", "P37")
	switch how {
	case "paused":
		each(all, func(m *machine) { m.signal(syscall.SIGSTOP) })
		mend = func() { each(all, func(m *machine) { m.signal(syscall.SIGCONT) }) }
	case "killed":
		each(all, (*machine).kill)
		mend = func() { each(all, r.start) }
	default:
		side := append(ips(all...), clientIP(1))
		mend = r.drop(side, r.others(side...), 100, true)
	}
	return func() { mend(); end() }
}

// expectWrites holds an outage that has just begun to its promised length.
func (r *run) expectWrites(promise string, outage int64) {
	r.rec.tested(promise)
	start := now()
	sleep(seconds(outage))
	left, err := r.load.sweep(keysEverywhere("buoy:")[:600], live, 0, buoyStep)
	if len(left) > 0 {
		still, _ := r.load.sweep(left, live, 15*second, buoyStep)
		r.rec.breach(promise, "writes were not back in time", "%d of 600, such as %s: %s. After %.1f s, %d were left",
			len(left), left[0].name, err, seconds(now()-start), len(still))
	}
}

// fillRecorders writes until the recordings have reached their limit.
func (r *run) fillRecorders() {
	const valueBytes = 32 << 10
	ballast := keysEverywhere("ballast:")
	for ; len(ballast) > 0; ballast = ballast[300:] {
		r.ballastBytes.Add(300 * valueBytes)
		left, _ := r.load.sweep(ballast[:300], live, 0, func(c *client, k *key) step {
			return step{command{"SET", k.name, noisePool[c.rng.Intn(8<<20):][:valueBytes]}, func(reply, Op) {}}
		})
		if len(left) > 100 {
			r.rec.note("outages of a zone that lasted until writes were refused", 1)
			return
		}
	}
}

// lostZone plays each of `sequels` after the loss of a zone. Each is given the other zones, and brings the first back.
func lostZone(sequels ...func(r *run, others []int, bringBack func())) func(*run) {
	return func(r *run) {
		for _, sequel := range shuffled(r.rng, sequels) {
			zones := r.rng.Perm(3)
			bringBack := r.leaveZone(zones[0], oneOf(r.rng, "paused", "killed", "cut off"))
			r.expectWrites("P91", zoneOutage)
			sleep(2)
			if sequel(r, zones[1:], bringBack); !r.settle(false) {
				return
			}
			r.expectSoundPages()
		}
	}
}

func (r *run) hostsOfZones(zones []int) []*machine {
	return shuffled(r.rng, slices.Concat(r.zoneHosts(zones[0]), r.zoneHosts(zones[1])))
}

// zoneReturnsAmidFaults has any hosts pause, restart or be cut off while the zone takes in what it has missed.
func zoneReturnsAmidFaults(r *run, _ []int, bringBack func()) {
	bringBack()
	r.round([]string{"pause", "restart", "restart", "cut"}, 1+r.rng.Intn(3))
}

func zoneOutlastsRecorders(r *run, _ []int, bringBack func()) {
	r.fillRecorders()
	sleep(2)
	bringBack()
}

// zoneLosesRecorders has hosts go away, so that recordings end and begin anew, and then destroys m.
func zoneLosesRecorders(r *run, others []int, bringBack func()) {
	hosts := r.hostsOfZones(others)
	for _, host := range hosts[r.m:][:r.rng.Intn(3)] {
		r.keepAway(host, oneOf(r.rng, "pause", "restart", "cut"), oneOf(r.rng, 0.2, 1.5))
		sleep(2)
	}
	r.destroySome(hosts[:r.m], oneOf(r.rng, 0, 2.0))
	sleep(2)
	bringBack()
}

func secondZoneDiesFirst(r *run, others []int, bringBack func()) {
	r.hitRack(r.zoneHosts(others[0]), "destroy", r.rng, 0)
	sleep(3)
	bringBack()
	sleep(3)
}

// secondZoneDies destroys a second zone at about the time that the first returns.
func secondZoneDies(r *run, others []int, bringBack func()) {
	gap := oneOf(r.rng, -3, -3, -0.1, 0.1, 0.5, 1.2)
	together(func() { sleep(max(-gap, 0)); bringBack() }, func() {
		sleep(max(gap, 0))
		r.hitRack(r.zoneHosts(others[0]), "destroy", r.rng, 0)
	})
	sleep(3)
}

// zonesTakeTurns has a second zone leave as the first returns, and later destroys the third.
func zonesTakeTurns(r *run, others []int, bringBack func()) {
	bringBack()
	sleep(oneOf(r.rng, 0, 0.3, 1.2, 3))
	bringSecondBack := r.leaveZone(others[0], oneOf(r.rng, "paused", "killed", "cut off"))
	sleep(7)
	secondZoneDies(r, others[1:], bringSecondBack)
}

// destroyedZone has a zone come back empty after the others have written without it.
func (r *run) destroyedZone() {
	for _, zone := range r.rng.Perm(3) {
		r.hitRack(r.zoneHosts(zone), "destroy", r.rng, 0)
		r.expectWrites("P91", zoneOutage)
		each(r.deadHosts(), r.revive)
		if r.round([]string{"pause", "restart", "cut"}, r.rng.Intn(3)); !r.settle(false) {
			return
		}
		r.expectSoundPages()
	}
}
