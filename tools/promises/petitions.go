package main

// Episodes in which hosts restart while no controller works, so that the nodes change the map by themselves.

import "syscall"

// How soon such a host's keys must be served again, just after the controllers have fallen silent.
const petitionOutage = 5 * second

func (r *run) loseControl(length float64) func() {
	group, how := oneOf(r.rng, r.controllers, r.etcds), oneOf(r.rng, "kill", "pause", "cut off")
	return func() { r.hitControl(group, how, length) }
}

// restartUncontrolled first holds one restart to its time. Later ones meet other faults, and returning controllers.
func (r *run) restartUncontrolled() {
	host := r.someHosts(1)[0]
	together(r.loseControl(10), func() {
		sleep(2)
		r.restart(host, syscall.SIGKILL, 0.2)
		r.expectWrites("P93", petitionOutage)
	})
	for end := now() + faultTime; now() < end && r.settle(false); {
		hosts, how := r.someHosts(3), oneOf(r.rng, "pause", "cut", "restart")
		// The first host's heirs are named just as control is lost, or not quite.
		headStart, outage := oneOf(r.rng, 0.1, 0.5, 0.8), r.loseControl(oneOf(r.rng, 4, 5, 8.0))
		together(func() { sleep(headStart); outage() }, func() {
			r.keepAway(hosts[0], how, 1)
			each(hosts[:1+r.rng.Intn(3)], func(host *machine) { r.restart(host, syscall.SIGKILL, 0.1) })
			sleep(oneOf(r.rng, 0, 1, 2.5))
			r.round([]string{"restart", "restart", "old disk", "destroy", "split", "pause"}, 1+r.rng.Intn(3))
		})
	}
	if r.settle(false) {
		r.expectSoundPages()
	}
}
