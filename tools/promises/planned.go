package main

// Episodes of planned operations, as the runbook gives them, under the game on stock libraries.

import (
	"fmt"
	"math/rand"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"
)

const firstHTTPPort = 7200

// withGame plays an episode while the game runs beside the check's own clients.
func withGame(settings librarySettings, episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P47", "P54", "P57")
		r.game = r.load.startGame(settings)
		r.fillPools()
		episode(r)
		r.settle(false)
		r.game.stop()
		r.rec.countUses()
	}
}

func (r *run) fillPools() {
	r.game.startRush(nil, 0.5)
	sleep(1)
}

// awaitCalm waits until the lanes have stopped moving.
func (r *run) awaitCalm() {
	for deadline, before := now()+90*second, (status{}); now() < deadline; sleep(1) {
		s := r.status()
		if s.Health == "protected" && s.Repair.Moves == 0 && reflect.DeepEqual(s.Stripes, before.Stripes) && slices.Equal(s.Nodes, before.Nodes) {
			return
		}
		before = s
	}
	r.rec.breach("P19", "lanes were still moving 90 s after a planned operation", "see operator.log")
	r.operate(8*time.Second, "status", "--all")
}

func (r *run) plannedJoin() {
	r.join()
	r.awaitCalm()
}

func (r *run) plannedDrain(host *machine) {
	r.rec.tested("P19")
	if !r.drain(host, 2*time.Minute) {
		r.rec.breach("P19", "a drain failed, with spare hosts and no fault", "see operator.log")
	}
}

func (r *run) plannedCancel(host *machine) {
	defer r.begin(harmless, "its drain is cancelled", host)()
	r.cancelDrain(host)
	r.awaitCalm()
}

// drainAndCancel brings lanes back to nodes that have had them, while the pools hold older connections.
func (r *run) drainAndCancel() {
	host := r.someHosts(1)[0]
	r.fillPools()
	for range 2 {
		r.plannedDrain(host)
		sleep(oneOf(r.rng, 0, 0.3, 1.5))
		r.plannedCancel(host)
	}
	r.fillPools()
}

// cancelMidway calls a drain off while lanes are on their way.
func (r *run) cancelMidway() {
	host := r.someHosts(1)[0]
	r.drain(host, time.Duration(oneOf(r.rng, 150, 400))*time.Millisecond)
	r.plannedCancel(host)
}

// stopByPlan ends a host's nodes with SIGTERM amid writes, and starts them again after `between`.
func (r *run) stopByPlan(host *machine, what string, between func()) {
	r.rec.tested("P55")
	r.game.startRush(host, 0.3)
	sleep(0.1)
	defer r.begin(stopped, what, host)()
	host.end(syscall.SIGTERM)
	between()
	r.start(host)
}

// rollingRestart takes the steps of deploy/rolling-restart.sh.
func (r *run) rollingRestart(hosts []*machine) {
	r.rec.tested("P46")
	r.expectQuietStops()
	for _, host := range hosts {
		awaitConsent := func() bool {
			out, ok := r.operate(100*time.Second, "safe-to-stop", "--wait", "90", strings.Join(r.nodesOf(host), ","))
			if !ok {
				r.rec.breach("P46", "safe-to-stop never agreed, with no fault", "%.400s", out)
			}
			return ok
		}
		if !awaitConsent() {
			return
		}
		gap := oneOf(r.rng, 0, 0, 0, 1.0)
		r.stopByPlan(host, fmt.Sprintf("stopped, and started on its directory after %v s", gap), func() { sleep(gap) })
		if !awaitConsent() {
			return
		}
	}
}

func (r *run) gameMoves() {
	for _, operation := range shuffled(r.rng, []func(){r.plannedJoin, r.plannedJoin, r.drainAndCancel, r.cancelMidway}) {
		operation()
	}
}

// expectQuietStops says that the episode stops only one host at a time.
func (r *run) expectQuietStops() {
	if r.racks == 0 && r.layout.hosts > r.k+r.m {
		r.rec.tested("P73")
		r.rec.HasQuietStops = true
	}
}

func (r *run) gameRestarts() {
	for end := now() + faultTime; now() < end; {
		r.rollingRestart(r.someHosts(r.layout.hosts))
	}
}

// gameMix crosses every planned operation with m deaths: each one before them, a join and a drain amid
// them, and each one again after them.
func (r *run) gameMix() {
	everyOperation := func() {
		for _, operation := range shuffled(r.rng, []func(){r.drainAndCancel, func() { r.rollingRestart(r.someHosts(3)) }}) {
			// So that a drain is judged as strictly as in calm.
			sleep(seconds(faultGrace))
			operation()
		}
	}
	r.plannedJoin()
	everyOperation()

	r.rec.tested("P56")
	hosts, delay, gap := r.someHosts(r.m+1), r.rng.Float64(), oneOf(r.rng, 0, 0.3, 1)
	together(r.join, func() { r.drain(hosts[0], 12*time.Second) }, func() {
		sleep(delay)
		r.game.startRush(hosts[1], 0.3)
		sleep(0.1)
		r.destroySome(hosts[1:], gap)
	})
	// Until the hosts answer again, a library can wait seconds on them for a map, and so keep its old one.
	endAftermath := r.begin(away, "the dead hosts stay off")
	r.cancelDrain(hosts[0])
	if !r.settle(true) {
		return
	}
	each(r.deadHosts(), r.revive)
	endAftermath()
	r.awaitCalm()
	everyOperation()
}

// gameDeaths destroys hosts that no other can replace, and starts them again. While they return, a living node
// refuses the writes of some of its lanes and takes those of others.
func (r *run) gameDeaths() {
	r.rec.tested("P56")
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		hosts := r.someHosts(1 + r.rng.Intn(r.m))
		r.game.startRush(hosts[0], 0.3)
		sleep(0.1)
		r.destroySome(hosts, 0)
		sleep(oneOf(r.rng, 0.3, 3))
		r.game.startRush(nil, 1.5)
	}
}

func (r *run) isReady(host *machine) bool {
	// The transport takes no proxy from the environment.
	probe := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for node := range r.perHost {
		response, err := probe.Get(fmt.Sprintf("http://%s:%d/readyz", host.ip, firstHTTPPort+node))
		if err != nil {
			return false
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return false
		}
	}
	return true
}

func (r *run) awaitReadiness(host *machine) bool {
	for deadline := now() + 90*second; !r.isReady(host); sleep(0.01) {
		if now() > deadline {
			r.operate(8*time.Second, "status", "--all")
			r.rec.breach("P58", "a host was not ready after 90 s, with no fault", "%s", host.name)
			return false
		}
	}
	return true
}

// replaceHosts replaces hosts as an orchestrator does: each comes back with an empty directory, and the
// next is stopped as soon as /readyz agrees. Rebuilds take seconds. It tells whether every host became ready.
func (r *run) replaceHosts() bool {
	r.rec.tested("P8", "P58")
	r.expectQuietStops()
	hosts := r.someHosts(r.layout.hosts)
	if slices.ContainsFunc(hosts, func(host *machine) bool { return !r.awaitReadiness(host) }) {
		return false
	}
	for end, i := now()+faultTime, 0; i <= r.m || (i < len(hosts) && now() < end); i++ {
		host, gap := hosts[i], oneOf(r.rng, 0, 0, 0.3, 2)
		r.stopByPlan(host, fmt.Sprintf("stopped, and started empty after %v s", gap), func() {
			os.RemoveAll(host.dir)
			sleep(gap)
		})
		if !r.awaitReadiness(host) {
			return false
		}
		r.begin(harmless, "ready", host)()
	}
	return true
}

// rollingUpdate puts the last yes of /readyz to the test by m deaths.
func (r *run) rollingUpdate() {
	r.rec.tested("P56")
	if !r.replaceHosts() {
		return
	}
	r.destroySome(r.someHosts(r.m), 0)
	for end := now() + 4*second; now() < end; sleep(0.3) {
		for _, host := range r.liveHosts() {
			if !r.isReady(host) {
				r.rec.breach("P58", "a serving host became unready because others had died", "%s", host.name)
			}
		}
	}
}

// bounceLanes calls a drain off as soon as it has ended, or before, so that lanes go straight back to their former owner.
func bounceLanes(r *run, rng *rand.Rand) {
	host := oneOf(rng, r.hosts[:r.layout.hosts]...)
	r.setRepairRate(GiB)
	r.drain(host, time.Duration(oneOf(rng, 200, 500, 3000))*time.Millisecond)
	r.cancelDrain(host)
	sleep(oneOf(rng, 0.05, 0.3, 1))
}
