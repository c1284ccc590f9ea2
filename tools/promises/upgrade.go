package main

// The rolling upgrade of docs/maintenance.md, from the last release.

import (
	"fmt"
	"regexp"
	"syscall"
	"time"
)

// install has each machine run this program from its next start.
func (r *run) install(binary string) {
	r.binary = binary
	for _, m := range append(r.controllers[:3:3], r.hosts...) {
		m.mu.Lock()
		m.words[0] = binary
		m.mu.Unlock()
	}
}

func (r *run) restartControllers() {
	for _, m := range r.controllers {
		r.hitControl([]*machine{m}, "kill", 0)
		sleep(1.5)
	}
}

// upgrade destroys up to m hosts in mid-roll, and has more faults before and after the version is raised.
func (r *run) upgrade() {
	r.rec.tested("P45")
	r.install(r.options.upgradeTo)
	r.restartControllers()
	hosts := r.someHosts(r.layout.hosts)
	deathAt := 2 + r.rng.Intn(len(hosts)-4)
	for i, host := range hosts {
		if i == deathAt {
			// One of each release. They come back with the new one.
			doomed := shuffled(r.rng, []*machine{hosts[0], hosts[len(hosts)-1]})[:1+r.rng.Intn(2)]
			together(func() { r.restart(host, syscall.SIGTERM, 0) }, func() { sleep(0.1); r.destroySome(doomed, 0.3) })
			sleep(2)
		} else {
			r.restart(host, syscall.SIGTERM, 0)
		}
		if !r.settle(false) {
			return
		}
	}
	r.expectSoundPages()
	text, _ := r.operate(8*time.Second, "status")
	offer := regexp.MustCompile(`cluster-version\s+(\d+)`).FindStringSubmatch(text)
	if offer == nil {
		r.rec.note("upgrades that offered no new cluster version", 1)
		return
	}
	// The raise falls in the middle of a rebuild.
	r.destroySome(r.someHosts(1), 0)
	each(r.deadHosts(), r.revive)
	for deadline := now() + 60*second; ; sleep(0.5) {
		out, ok := r.operate(8*time.Second, "set", "cluster-version", offer[1])
		if ok {
			break
		} else if now() > deadline {
			r.rec.breach("P45", "the cluster version could not be raised", "%.400s", out)
			return
		}
	}
	r.begin(harmless, fmt.Sprint("cluster version ", offer[1]))()
	if r.round([]string{"destroy", "restart", "pause", "cut"}, 3); r.settle(false) {
		r.expectSoundPages()
		r.destroySome(r.someHosts(r.m), 0)
	}
}
