package main

// Episodes in which a node comes back and cannot simply go on.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// heldBack halts stripes, and brings back a host that they need, with layers to take in and a full tmpfs.
// Only m hosts are then away, so `status` must offer nothing as lost, and room alone must end the wait.
func (r *run) heldBack() {
	ballast := keysEverywhere("ballast:")[:1500]
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		r.awaitMoves()
		r.setRepairRate(64 * KiB)
		hosts := r.someHosts(r.m + 1)
		late, others := hosts[0], hosts[1:]
		endLate := r.begin(away, "killed, and restarted on a full tmpfs", late)
		late.kill()
		sleep(1.5)
		// These grow its lanes at their heirs.
		size, round := oneOf(r.rng, 32<<10, 64<<10), now()
		r.ballastBytes.Add(int64(size * len(ballast)))
		r.load.sweep(ballast, live, 3*second, func(c *client, k *key) step {
			return step{command{"SET", fmt.Sprintf("{%s}%d", k.name, round), noisePool[c.rng.Intn(8<<20):][:size]}, func(reply, Op) {}}
		})
		endOthers := r.begin(away, "killed, and later restarted on their directories", others...)
		each(others, (*machine).kill)
		sleep(2)
		makeRoom := r.keepFull(late)
		r.start(late)
		sleep(4)
		r.judgeAdviceOnWait(late)
		makeRoom()
		r.setRepairRate(GiB)
		r.awaitResumption()
		endLate()
		each(others, r.start)
		endOthers()
	}
}

// keepFull fills a host's tmpfs, and goes on taking whatever its nodes free.
func (r *run) keepFull(host *machine) (mend func()) {
	widen, isOver := r.squeeze(host, 0), make(chan bool)
	file, err := os.Create(host.dir + ".filler")
	must(err == nil, "%v", err)
	go func() {
		for block := make([]byte, 64<<10); ; {
			select {
			case <-isOver:
				return
			default:
				if _, err := file.Write(block); err != nil {
					sleep(0.002)
				}
			}
		}
	}()
	return func() {
		isOver <- true
		file.Close()
		os.Remove(file.Name())
		widen()
	}
}

// judgeAdviceOnWait holds `status` and the commands that give keys up to there being k lanes on running nodes.
func (r *run) judgeAdviceOnWait(late *machine) {
	r.operate(8*time.Second, "status")
	s, running := r.status(), 0
	for _, node := range s.Nodes {
		if node.Living && node.Host == late.name {
			running++
		}
	}
	if running < r.perHost || s.Health != "unavailable" {
		r.rec.note("rounds in which a full tmpfs held back no return of a running node", 1)
		return
	}
	r.rec.note("rounds in which a full tmpfs held back a return", 1)
	r.rec.tested("P38")
	advice := strings.Join(append(s.Warnings, s.Summary), " ")
	if strings.Contains(advice, "accept-loss") || strings.Contains(advice, "restore --lost") {
		r.rec.breach("P38", "status offered to give keys up with only m hosts away", "%.500s", s.Summary)
	}
	namesRemedy := func(it string) bool { return strings.Contains(it, "tmpfs") && strings.Contains(it, " "+late.ip+":") }
	if !slices.ContainsFunc(append(s.Warnings, s.Summary), namesRemedy) {
		r.rec.breach("P38", "status did not name the tmpfs that keys wait for", "%.500s", advice)
	}
	if out, _ := r.operate(20*time.Second, "accept-loss"); strings.Contains(out, "would give up") {
		r.rec.breach("P38", "accept-loss listed a loss with only m hosts away", "%.300s", out)
	}
	// The operator takes every host for lost. Whatever these say, every key is read back at the end.
	words := oneOf(r.rng, []string{"accept-loss", "--yes"}, []string{"restore", "--lost"})
	r.operate(20*time.Second, append(words, r.operatorsWord(r.layout.hosts)...)...)
}

func (r *run) awaitResumption() {
	deadline := now() + 15*second
	for s := r.status(); s.Health == "unavailable" || s.Health == ""; s = r.status() {
		if sleep(0.3); now() > deadline {
			r.rec.breach("P15", "keys stayed refused once there was room, with only m hosts away", "%.300s", s.Summary)
			return
		}
	}
}

// relisted keeps a rejecting firewall up until a side drops nodes from its map, while the store is set
// back and the greater side acts. Nobody is restarted, and every node must be of use again afterwards.
func (r *run) relisted() {
	for end := now() + faultTime; now() < end && !r.isStuck; {
		r.awaitMoves()
		// Only a node that holds nothing is dropped. Each side gets one.
		idle := r.someHosts(2)
		r.setRepairRate(GiB)
		for _, host := range idle {
			must(r.drain(host, time.Minute), "%s could not be drained", host.name)
		}
		hosts, first, later := r.holdersFirst(), r.controllers[:1], r.controllers[1:]
		busy := slices.DeleteFunc(slices.Clone(hosts), func(host *machine) bool { return slices.Contains(idle, host) })
		lesser := slices.Concat(busy[:(len(hosts)-1)/2-1], idle[:1])
		endControl := r.begin(noControl, "only control0 runs, and will be on the lesser side")
		each(later, (*machine).kill)
		sleep(3)
		must(r.snapshotStore(), "etcd gave no snapshot")
		side, late := slices.Concat(first, lesser), 1+r.rng.Intn(2)
		far := r.others(slices.Concat(ips(side...), ips(r.etcds...), []string{clientIP(1)})...)
		r.rec.tested("P9")
		endSplit := r.begin(away, "split off by a firewall that rejects", lesser...)
		var mendFirst, mendLast func()
		together(func() { mendFirst = r.reject(side[:len(side)-late], far, "with tcp reset") },
			func() { mendLast = r.reject(side[len(side)-late:], far, "with tcp reset") })
		sleep(oneOf(r.rng, 0.8, 1.5, 2.7, 7))
		each(first, (*machine).kill)
		r.setStoreBack(false, later)
		// A side drops a node that holds nothing 5 s after it is taken for dead.
		sleep(oneOf(r.rng, 6.0, 8, 12))
		r.rec.note("nodes that a side had dropped in a split", max(0, len(hosts)*r.perHost-len(r.status().Nodes)))
		// Some nodes come back later than the others, and find a map that has gone on without them.
		mendFirst()
		sleep(oneOf(r.rng, 0.3, 1, 2))
		together(mendLast, endSplit)
		each(first, r.start)
		endControl()
		sleep(oneOf(r.rng, 1.0, 3))
		each(idle, r.cancelDrain)
		if r.settle(false) {
			r.awaitMoves()
			r.awaitEveryNode(len(hosts) * r.perHost)
		}
	}
}

// awaitEveryNode finds a node that stays cut off, which spare hosts would hide.
func (r *run) awaitEveryNode(count int) {
	for deadline, steady := now()+30*second, 0; steady < 6; sleep(0.5) {
		living := 0
		for _, node := range r.status().Nodes {
			if node.Living {
				living++
			}
		}
		if steady++; living < count {
			steady = 0
		}
		if steady == 0 && now() > deadline {
			r.operate(8*time.Second, "status", "--all")
			r.rec.breach("P18", "a running node stayed out of the cluster after a split", "%d of %d are living", living, count)
			r.isStuck = true
			return
		}
	}
}
