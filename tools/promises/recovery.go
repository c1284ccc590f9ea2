package main

// Episodes in which the operator restores to an earlier moment, and runs restores again.

import (
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"time"
)

var announcedMoment = regexp.MustCompile(`as of (\d{4}-[\d-]+T[\d:.]+Z)`)

// markMoment picks a calm moment to go back to, with every clock right, amid faults before and after it.
// It ends the load, and gives the command that goes back.
func (r *run) markMoment(kinds ...string) (words []string, ok bool) {
	catchUp := func() bool {
		if !r.settle(false) {
			return false
		}
		out, ok := r.operate(90*time.Second, "backup")
		if !ok {
			r.rec.breach("P30", "`stripewell backup` failed in a protected cluster", "%.400s", out)
		}
		return ok
	}
	r.setRepairRate(GiB)
	r.round(kinds, 2+r.rng.Intn(3))
	r.awaitMoves()
	if !catchUp() {
		return nil, false
	}
	skewOne := func(how string) {
		if r.options.clocks && r.rng.Intn(3) > 0 {
			r.skewClock(r.someHosts(1)[0], drawSkew(r.rng), how)
		}
	}
	skewOne("")
	sleep(4)
	moment := time.Now().Truncate(time.Millisecond)
	r.rec.Until = moment.Sub(began).Microseconds()
	r.begin(harmless, "the moment to go back to")()
	sleep(3)
	r.round(kinds, r.rng.Intn(4))
	skewOne("restart")
	ok = r.settle(false)
	r.load.stop()
	r.load.readBack(r.load.keys, final, "P1")
	r.rec.tested("P31")
	return []string{"restore", "--until", moment.UTC().Format("2006-01-02T15:04:05.000Z"), "--replace"}, ok && catchUp()
}

// restore runs the command, and notes the earliest moment that any run has announced.
func (r *run) restore(words ...string) (string, bool) {
	defer r.begin(noControl, fmt.Sprint(words))()
	out, ok := r.operate(2*time.Minute, words...)
	if found := announcedMoment.FindStringSubmatch(out); found != nil {
		moment, err := time.Parse(time.RFC3339Nano, found[1])
		must(err == nil, "%v", err)
		if at := moment.Sub(began).Microseconds(); r.rec.Announced == 0 || at < r.rec.Announced {
			r.rec.Announced = at
		}
		// Promise 7 allows 2 s, and 10 s more for a node that takes no writes.
		if ok && r.rec.Announced < r.rec.Until-12*second {
			r.rec.breach("P31", "a restore announced a much earlier moment than the calm one asked for", "%s", found[1])
		}
	}
	return out, ok
}

// restoreOrBlame goes on trying for a while, as a script would.
func (r *run) restoreOrBlame(words ...string) bool {
	for deadline := now() + 20*second; ; sleep(0.05) {
		out, ok := r.restore(words...)
		if !ok && now() > deadline {
			r.rec.breach("P31", "a restore to a calm moment failed", "%.600s", out)
		}
		if ok || now() > deadline {
			must(!ok || r.rec.Announced != 0, "no moment was announced: %s", out)
			return ok
		}
	}
}

func (r *run) until() {
	if words, ok := r.markMoment("clock", "clock", "clock", "pause", "restart", "destroy"); ok && r.restoreOrBlame(words...) {
		r.load.readBack(r.load.keys, restored, "P31")
	}
}

// restoreAgain interrupts a restore's command, and runs it again after one of several mishaps.
func (r *run) restoreAgain() {
	words, ok := r.markMoment("pause", "restart", "destroy")
	if !ok {
		return
	}
	out, _ := r.restore(append(slices.Clone(words), "--stall-timeout", "0")...)
	must(r.status().Restore != nil, "the interrupted restore left no job: %s", out)
	awaitEnd := func() {
		for deadline := now() + 60*second; ; sleep(0.2) {
			if s := r.status(); s.Health == "protected" && (s.Restore == nil || len(s.Restore.Closed) == 0) {
				return
			}
			must(now() < deadline, "the interrupted restore did not end by itself")
		}
	}
	switch r.rec.Seed % 3 {
	case 0:
		r.destroySome(r.someHosts(r.m), 0)
		each(r.deadHosts(), r.revive)
	case 1:
		awaitEnd()
		hosts := r.someHosts(r.m + 1)
		each(hosts, func(host *machine) { host.signal(syscall.SIGSTOP) })
		r.destroySome(hosts, 0)
		each(r.deadHosts(), r.revive)
		sleep(5)
		r.operate(20*time.Second, "accept-loss") // This only lists the loss.
		r.operate(time.Minute, append([]string{"accept-loss", "--yes"}, r.operatorsWord(len(hosts))...)...)
		r.settle(false)
	case 2:
		awaitEnd()
		r.load.readBack(r.load.keys, restored, "P31")
		defer r.load.writeNewKeys()()
		r.hitControl(r.controllers, "kill", 3)
		// The command may refuse, but must erase nothing.
		for deadline, ok := now()+10*second, false; !ok && now() < deadline; {
			_, ok = r.restore(words...)
		}
		return
	}
	if r.restoreOrBlame(words...) {
		r.load.readBack(r.load.keys, restored, "P31")
	}
}

// writeNewKeys saves keys that no backup of an earlier moment has. Its result checks that they are there.
func (l *load) writeNewKeys() (check func()) {
	keys := keysEverywhere("wake:")
	left, err := l.sweep(keys, live, 15*second, setToName)
	must(len(left) == 0, "%d keys could not be written: %s", len(left), err)
	return l.checkOfNewKeys(keys)
}

// writeWhereOpen does the same in those slots that take writes.
func (l *load) writeWhereOpen() (check func()) {
	keys := keysEverywhere("wake:")
	left, _ := l.sweep(keys, live, second, setToName)
	keys = slices.DeleteFunc(keys, func(k *key) bool { return slices.Contains(left, k) })
	l.rec.note("keys that were written between two runs of a restore", len(keys))
	return l.checkOfNewKeys(keys)
}

func setToName(_ *client, k *key) step {
	return step{command{"SET", k.name, k.name}, func(reply, Op) {}}
}

func (l *load) checkOfNewKeys(keys []*key) func() {
	return func() {
		left, err := l.sweep(keys, live, 15*second, func(_ *client, k *key) step {
			return step{command{"GET", k.name}, func(r reply, op Op) {
				if op.Out == done && r != reply(k.name) {
					l.rec.breach("P31", "a finished restore was run again, and erased later writes", "%s is %v", k.name, r)
				}
			}}
		})
		if len(left) > 0 {
			l.rec.breach("P31", "saved keys stay refused", "%d of %d, such as %s: %s", len(left), len(keys), left[0].name, err)
		}
	}
}

// restoreAcrossFork sets the store back to a moment in a restore, while the hosts are split, and runs the
// command again on either side. That must bring every key, and erase nothing that was written since.
func (r *run) restoreAcrossFork() {
	words, ok := r.markMoment("pause", "restart")
	if !ok {
		return
	}
	hosts := r.someHosts(r.layout.hosts)
	lesser := hosts[:oneOf(r.rng, 1, r.m, len(hosts)/2)]
	// Thin links keep the restore going until the split.
	var widen []func()
	for _, host := range hosts {
		widen = append(widen, r.throttle(host, "30mbit"))
	}
	out, _ := r.restore(append(slices.Clone(words), "--stall-timeout", "0")...)
	must(r.snapshotStore(), "etcd gave no snapshot")
	side := ips(lesser...)
	endSplit, mendFirst := r.begin(away, "split off", lesser...), r.drop(side, r.others(side...), 100, true)
	together(widen...)
	must(r.status().Restore != nil, "the interrupted restore left no job: %s", out)
	sleep(oneOf(r.rng, 2.0, 5))
	// A slot takes writes only once it is restored, so each of these that is saved must stay.
	check := r.load.writeWhereOpen()
	side = append(slices.Concat(side, ips(r.etcds...)), r.controllers[0].ip)
	if r.rng.Intn(3) > 0 {
		side = append(side, operatorIP)
	}
	endControl, mend := r.begin(noControl, fmt.Sprint("the lesser side is now ", side)), r.drop(side, r.others(side...), 100, true)
	mendFirst()
	r.setStoreBack(false, r.controllers[:oneOf(r.rng, 1, 1, 3)])
	length, isDone := oneOf(r.rng, 0.5, 3, 6), false
	together(func() { _, isDone = r.restore(words...) }, func() { sleep(length); together(mend, endSplit, endControl) })
	if (isDone || r.restoreOrBlame(words...)) && r.settle(false) {
		r.load.readBack(r.load.keys, restored, "P31")
		check()
	}
}
