package main

// Episodes in which an heir is put over a host that has not failed, while m other hosts do fail.

import (
	"fmt"
	"math/rand"
	"syscall"
	"time"
)

// overlappingStops stops several hosts by plan, at once or while the others hand their lanes over.
func (r *run) overlappingStops() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		spread := oneOf(r.rng, 0, 0.05, 0.6, 1.5)
		var bodies []func()
		for _, host := range r.someHosts(oneOf(r.rng, 2, 2, 3)) {
			delay, gap := spread*r.rng.Float64(), oneOf(r.rng, 0, 0, 1.0)
			bodies = append(bodies, func() {
				sleep(delay)
				r.stopByPlan(host, fmt.Sprintf("stopped, and started on its directory after %v s", gap), func() { sleep(gap) })
			})
		}
		together(bodies...)
	}
}

// handoverDeaths destroys m hosts while another hands its lanes over to them. That host may be killed in mid-stop.
func (r *run) handoverDeaths() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		hosts, gap := r.someHosts(r.m+1), oneOf(r.rng, 0, 0.6, 3)
		deathsAt, killAt := oneOf(r.rng, 0, 0.05, 0.3, 1.3), oneOf(r.rng, 0.08, 0.3, -1, -1)
		// The machine is locked for as long as its stop takes.
		group := hosts[0].pid
		together(func() { r.restart(hosts[0], syscall.SIGTERM, gap) }, func() {
			sleep(deathsAt)
			r.destroySome(hosts[1:], 0.05)
		}, func() {
			if killAt >= 0 {
				sleep(killAt)
				syscall.Kill(-group, syscall.SIGKILL)
			}
		})
	}
}

// noise stops hosts for as long as a roll call takes, and a few times that, beside a lossy host. Then m others die.
func (r *run) noise() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		// No roll is called until the pod has been calm for a while.
		sleep(3)
		hosts := r.someHosts(r.m + 3)
		noisy, lossy, doomed := hosts[:1+r.rng.Intn(2)], hosts[2:2+r.rng.Intn(2)], hosts[3:]
		length, deathsAt := oneOf(r.rng, 0.04, 0.08, 0.15, 0.3), oneOf(r.rng, 0.06, 0.15, 1, 3)
		together(func() {
			each(noisy, func(host *machine) {
				for range 8 {
					r.pause(host, length)
					sleep(0.3)
				}
			})
		}, func() {
			each(lossy, func(host *machine) { r.losePackets([]*machine{host}, 5, 3) })
		}, func() {
			sleep(deathsAt)
			r.destroySome(doomed, 0)
		})
	}
}

// hiccups stops one host at a time amid the game, for about as long as it takes to lose its lanes. Nothing dies.
func (r *run) hiccups() {
	r.rec.tested("P56")
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		sleep(2.5)
		host := r.someHosts(1)[0]
		r.game.startRush(host, 0.6)
		sleep(0.1)
		r.pause(host, oneOf(r.rng, 0.08, 0.2, 0.3, 0.45))
	}
}

// starve gives a host a fifth of the time, as a crowded hypervisor would.
func (r *run) starve(host *machine, length float64) {
	defer r.begin(away, "starved: stopped for 80 ms of every 100", host)()
	r.rec.tested("P9")
	for end := now() + int64(length*float64(second)); now() < end; sleep(0.02) {
		host.signal(syscall.SIGSTOP)
		sleep(0.08)
		host.signal(syscall.SIGCONT)
	}
}

// probation starves a host, or has it lose packets, for so long that it loses its lanes while it serves. Meanwhile
// m others die.
func (r *run) probation() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		sleep(3)
		hosts, isStarved, deathsAt := r.someHosts(r.m+1), r.rng.Intn(2) == 0, oneOf(r.rng, 0.5, 1, 3, 5)
		together(func() {
			if isStarved {
				r.starve(hosts[0], 6)
			} else {
				r.losePackets(hosts[:1], 5, 7)
			}
		}, func() {
			sleep(deathsAt)
			r.destroySome(hosts[1:], 0)
		})
	}
}

// crowdedRacks keeps a rack away for so long that the others take its lanes, and destroys m of their hosts meanwhile.
func (r *run) crowdedRacks() {
	out, ok := r.operate(8*time.Second, "set", "lost-rack", "rebuild")
	must(ok, "the setting was refused: %.400s", out)
	var rack, others []*machine
	for _, host := range shuffled(r.rng, r.liveHosts()) {
		if r.rackOf(host.index) == 0 {
			rack = append(rack, host)
		} else {
			others = append(others, host)
		}
	}
	how, deathsAt := oneOf(r.rng, "pause", "cut off", "reject"), oneOf(r.rng, 10.5, 11, 12, 17)
	rng := rand.New(rand.NewSource(r.rng.Int63()))
	together(func() { r.hitRack(rack, how, rng, 22) }, func() {
		sleep(deathsAt)
		r.destroySome(others[:r.m], 0.3)
	})
}
