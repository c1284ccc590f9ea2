package main

// Episodes that aim at the vote on the map.

import (
	"fmt"
	"math/rand"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// changeMap has these controllers mark the map. The mark is a few bytes on top of the episode's repair rate.
func (r *run) changeMap(controllers []*machine, patience time.Duration) bool {
	start, rate := now(), r.repairRate.Load()+r.marks.Add(1)
	_, ok := r.operateAt(controllers, patience, "set", "repair-rate", fmt.Sprint(rate, "B"))
	if ok {
		r.rec.locked(func() { r.rec.RateChanges = append(r.rec.RateChanges, RateChange{Span{start, now()}, rate}) })
	}
	return ok
}

// contested has each controller change the map throughout an episode, so that faults fall amid votes.
func contested(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P59")
		var isOver atomic.Bool
		var group sync.WaitGroup
		for i := range r.controllers {
			group.Go(func() {
				for ; !isOver.Load(); sleep(0.5 * rand.Float64()) {
					r.contest(r.controllers[i : i+1])
				}
			})
		}
		episode(r)
		isOver.Store(true)
		group.Wait()
	}
}

// sometimesContested leaves half of the seeds with only the changes that the episode's own faults cause.
func sometimesContested(episode func(*run)) func(*run) {
	return func(r *run) {
		if r.rec.Seed%2 == 0 {
			contested(episode)(r)
		} else {
			episode(r)
		}
	}
}

// contest first makes a version that keeps its predecessor's mark, and looks at that. A new mark would hide a fork.
func (r *run) contest(controller []*machine) {
	const patience = 2 * time.Second
	_, hasWon := r.operateAt(controller, patience, "set", "compress", r.options.compress)
	r.statusAt(controller, patience)
	if hasWon && r.changeMap(controller, patience) {
		r.statusAt(controller, patience)
		r.rec.note("marks that were put on the map amid faults", 1)
	}
}

// An electorate is the running hosts, in a random order, and their votes.
type electorate struct {
	voters, others []*machine
	votes          map[*machine]int
	majority       int // So many of the first voters have a bare majority of the votes.
}

func (r *run) electorate() electorate {
	s := r.status()
	for deadline := now() + 20*second; len(s.Nodes) == 0; s = r.status() {
		must(now() < deadline, "status showed no nodes")
	}
	total, byName := 0, map[string]int{}
	for _, node := range s.Nodes {
		total += node.Votes
		byName[node.Host] += node.Votes
	}
	must(total > 0, "status showed no votes")
	e, sum := electorate{votes: map[*machine]int{}}, 0
	for _, host := range shuffled(r.rng, r.liveHosts()) {
		if e.votes[host] = byName[host.name]; e.votes[host] == 0 {
			e.others = append(e.others, host)
			continue
		}
		if e.voters = append(e.voters, host); 2*sum <= total {
			e.majority++
		}
		sum += e.votes[host]
	}
	return e
}

// forget makes a host lose its vote: it dies, or comes back empty or on an old copy.
func (r *run) forget(host *machine, rng *rand.Rand) {
	switch oneOf(rng, "dead", "empty", "old copy", "old copy") {
	case "dead":
		r.destroy(host, rng.Intn(2) == 0, true)
	case "empty":
		r.destroy(host, false, true)
		r.revive(host)
	default:
		r.returnOnOldDisk(host, rng, oneOf(rng, 0.3, 1))
	}
}

// hitVoters has up to m voters lose their votes, while any number of the others are away.
func (r *run) hitVoters() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		e := r.electorate()
		voters := e.voters
		lost := r.rng.Intn(r.m + 1)
		var bodies []func()
		for _, host := range voters[:lost] {
			rng := rand.New(rand.NewSource(r.rng.Int63()))
			bodies = append(bodies, func() { sleep(rng.Float64()); r.forget(host, rng) })
		}
		for _, host := range voters[lost:max(lost, oneOf(r.rng, r.m, e.majority-1, e.majority, len(voters)))] {
			how, from, length := oneOf(r.rng, "pause", "restart", "cut", "unheard"), r.rng.Float64(), oneOf(r.rng, 0.3, 2, 6)
			bodies = append(bodies, func() {
				if sleep(from); how != "unheard" {
					r.keepAway(host, how, length)
					return
				}
				defer r.begin(away, "cut from the controllers", host)()
				defer r.drop(ips(host), ips(r.controllers...), 100, true)()
				sleep(length)
			})
		}
		together(bodies...)
	}
}

// judgeQuorum holds the map to changing while these voters or controllers are out.
func (r *run) judgeQuorum(out []*machine) {
	r.rec.tested("P60")
	asked := slices.DeleteFunc(slices.Clone(r.controllers), func(it *machine) bool { return slices.Contains(out, it) })
	for deadline := now() + maxOutage; !r.changeMap(asked, 5*time.Second); sleep(0.1) {
		if now() > deadline {
			r.operate(8*time.Second, "status", "--all")
			r.rec.breach("P60", "the map could not change after a failure that is covered", "%s are out", joined(out, "NAME"))
			return
		}
	}
}

// restartVoters restarts most hosts while a controller is out. Those wait for every controller's record of the
// latest version, and pass it on. That must not keep the map from changing once they are back.
func (r *run) restartVoters() {
	r.rec.tested("P25")
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		absent, how := shuffled(r.rng, r.controllers)[:1+r.rng.Intn(2)], oneOf(r.rng, "kill", "kill", "cut from etcd")
		hosts, gap := r.someHosts(r.layout.hosts-r.rng.Intn(r.m+1)), oneOf(r.rng, 0, 0.3, 1.5)
		together(func() { r.hitControl(absent, how, 12) }, func() {
			sleep(0.2)
			each(hosts, func(host *machine) { r.restart(host, syscall.SIGKILL, gap) })
			sleep(seconds(faultGrace))
			r.judgeQuorum(absent)
		})
	}
}

// loseQuorum pauses a majority of the votes. The map must stand still, and `status` must name who is missing.
func (r *run) loseQuorum() {
	r.awaitCalm()
	e := r.electorate()
	out := e.voters[:e.majority]
	// All stop at once, so that none is replaced by the votes of the others.
	defer r.begin(away, "a majority of the votes is paused", out...)()
	each(out, func(host *machine) { host.signal(syscall.SIGSTOP) })
	defer each(out, func(host *machine) { host.signal(syscall.SIGCONT) })
	together(func() { sleep(5) }, func() {
		if r.changeMap(r.controllers, 4*time.Second) {
			r.rec.breach("P59", "a change was confirmed with no quorum", "%s are paused", joined(out, "NAME"))
		}
	})
	missing := r.status().Voters.Missing
	for _, host := range out {
		if !slices.ContainsFunc(r.nodesOf(host), func(node string) bool { return slices.Contains(missing, node) }) {
			r.rec.breach("P60", "status did not name a missing voter", "%s is not among %v", host.name, missing)
		}
	}
}

// loseVoterRack takes out the rack that has the most votes. With no racks, it takes the m hosts that have.
func (r *run) loseVoterRack() {
	if r.loseQuorum(); !r.settleAfter(seconds(faultGrace)) {
		return
	}
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		r.awaitMoves()
		e := r.electorate()
		voters := slices.SortedStableFunc(slices.Values(e.voters), func(a, b *machine) int { return e.votes[b] - e.votes[a] })
		out := voters[:r.m]
		if r.racks != 0 {
			inRack := map[int]int{}
			for _, host := range voters {
				inRack[r.rackOf(host.index)] += e.votes[host]
			}
			fullest := slices.MaxFunc(voters, func(a, b *machine) int { return inRack[r.rackOf(a.index)] - inRack[r.rackOf(b.index)] })
			out = slices.DeleteFunc(r.liveHosts(), func(host *machine) bool { return r.rackOf(host.index) != r.rackOf(fullest.index) })
		}
		// A voter that has been restarted may count for less, and must not cost the quorum.
		if r.rng.Intn(3) == 0 {
			if r.restartEveryHost(); !r.settleAfter(3) {
				return
			}
		}
		how, rng := oneOf(r.rng, "destroy", "destroy", "pause", "cut", "reject"), rand.New(rand.NewSource(r.rng.Int63()))
		together(func() { r.hitRack(out, how, rng, 8) }, func() { sleep(1); r.judgeQuorum(out) }, func() { sleep(7) })
	}
}

func (r *run) settleAfter(wait float64) bool {
	sleep(wait)
	return r.settle(false)
}

// splitVoters lets a bare majority of the voters choose some versions. The store then forgets those, and so
// do up to m of that majority, which go over to the others with the store and with controllers that know nothing.
func (r *run) splitVoters() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		e := r.electorate()
		voters, others := e.voters, e.others
		majority, first, later := voters[:e.majority], r.controllers[:1], r.controllers[1:]
		behind := slices.Concat(voters[len(majority):], others[:r.rng.Intn(len(others)+1)], later)
		turncoats := majority[:min(e.majority, oneOf(r.rng, 0, 1, r.m, r.m))]
		isEmptied := r.rng.Intn(3) == 0
		partFrom := func(side []*machine) func() {
			near := append(ips(side...), clientIP(1))
			return r.drop(near, r.others(slices.Concat(near, ips(r.etcds...), []string{operatorIP})...), 100, true)
		}

		endControl := r.begin(noControl, "only control0 runs, with a bare majority of the voters")
		each(later, (*machine).kill)
		must(r.snapshotStore(), "etcd gave no snapshot")
		r.rec.tested("P9")
		endSplit := r.begin(away, "split off", behind[:len(behind)-len(later)]...)
		// With the controller stopped, the copies are of the very version at which the others stay behind.
		first[0].signal(syscall.SIGSTOP)
		mendFirst := partFrom(behind)
		each(turncoats, r.copyDirectory)
		first[0].signal(syscall.SIGCONT)
		sleep(oneOf(r.rng, 2.0, 4))

		first[0].kill()
		each(turncoats, func(host *machine) { r.destroy(host, false, true) })
		// No rule lapses before the next holds, so the two sides never hear each other.
		mend := partFrom(slices.Concat(behind, turncoats))
		mendFirst()
		for _, host := range turncoats {
			if !isEmptied {
				os.Rename(host.oldCopy(), host.dir)
				r.begin(harmless, "old disk: a copy from before the split", host)()
			}
			r.revive(host)
		}
		r.setStoreBack(r.rng.Intn(4) == 0, later)
		r.awaitStore()
		sleep(oneOf(r.rng, 4.0, 8))
		together(mend, endSplit, func() { r.start(first[0]) })
		endControl()
	}
}

// awaitStore waits for etcd's election, which on a busy machine could outlast the faults that follow.
func (r *run) awaitStore() {
	out, ok := r.execute(time.Minute, "etcdctl", "--endpoints", joined(r.etcds, "IP:2379"), "--command-timeout", "30s", "endpoint", "health")
	must(ok, "etcd did not come back: %s", out)
}

// killProposers kills a controller whose proposal has reached only some voters, or whose votes have not
// reached it. Meanwhile hosts die, so the next controllers have changes of their own to make.
func (r *run) killProposers() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		e := r.electorate()
		voters, others := e.voters, e.others
		doomed := shuffled(r.rng, slices.Concat(voters, others))[:r.m]
		endControl := r.begin(noControl, "one controller runs at a time, and is killed in mid-vote")
		r.rec.tested("P18")
		order := shuffled(r.rng, r.controllers)
		each(order[1:], func(it *machine) { it.signal(syscall.SIGSTOP) })
		for i, proposer := range order {
			proposer.signal(syscall.SIGCONT)
			r.changeMap(order[i:i+1], 4*time.Second)
			from, to := ips(proposer), ips(shuffled(r.rng, voters)[:oneOf(r.rng, e.majority, len(voters)-1)]...)
			what := oneOf(r.rng, "its proposal reaches few voters", "few votes reach it", "it wins, and cannot reach the store")
			switch {
			case strings.HasPrefix(what, "few"):
				from, to = to, from
			case strings.HasSuffix(what, "store"):
				to = ips(r.etcds...)
			}
			end, mend := r.begin(harmless, proposer.name+": "+what), r.drop(from, to, 100, false)
			together(func() { r.changeMap(order[i:i+1], 300*time.Millisecond) }, func() {
				if i < len(doomed) && r.rng.Intn(2) == 0 {
					r.destroy(doomed[i], false, true)
				}
			})
			proposer.kill()
			// The kernel may still deliver what the dead controller sent, amid its successor's vote.
			together(mend, end)
		}
		each(order, r.start)
		endControl()
		sleep(oneOf(r.rng, 1, 9.0))
	}
}
