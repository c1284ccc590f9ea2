package main

import (
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A run is one episode in progress.
type run struct {
	*cluster
	load    *load
	game    *game // Only in the episodes of planned operations.
	gateway *machine
	// If set, it may give the host that a round of faults begins with.
	pickTarget func() *machine
	options    options
	rng        *rand.Rand
	mu         sync.Mutex
	// Machines destroyed since protection was last seen. This count is the check's own.
	losses     int
	lastLoss   int64
	whenSafe   []func()
	dead       map[*machine]func() // Destroyed and not yet started again, with what then ends the fault.
	silentFrom map[*machine]int64
	isStuck    bool
	needsScrub bool       // Bits have flipped since protection was last seen.
	spoiled    []*machine // They have been given old files since then.

	repairRate, marks atomic.Uint64 // The last rate that the episode has asked for, and how often a rate has been set.
	ballastBytes      atomic.Int64  // Values that an episode has written beside the load's, which count as raw data.
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func oneOf[T any](rng *rand.Rand, items ...T) T { return items[rng.Intn(len(items))] }

func shuffled[T any](rng *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func together(bodies ...func()) { each(bodies, func(body func()) { body() }) }

// begin writes a fault down. Its result ends it.
func (r *run) begin(class Class, what string, hosts ...*machine) (end func()) {
	if (class == away || class == destroyed || class == stopped) && len(hosts) > 0 && !r.load.stopped.Load() {
		each(hosts, r.load.barrage)
		time.Sleep(30 * time.Millisecond)
	}
	fault, index := Fault{What: what, Class: class, Start: now(), End: forever}, 0
	for _, host := range hosts {
		if fault.Hosts = append(fault.Hosts, host.index); class != destroyed {
			host.faults.Add(1)
		}
	}
	r.rec.locked(func() { index, r.rec.Faults = len(r.rec.Faults), append(r.rec.Faults, fault) })
	if class == away {
		r.rec.tested("P7")
	}
	return func() {
		r.rec.locked(func() { r.rec.Faults[index].End = now() })
		for _, host := range hosts {
			if class != destroyed {
				host.faults.Add(-1)
			}
		}
	}
}

// silence notes that all of a host is surely not running, until the result is called.
func (r *run) silence(host *machine) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silentFrom[host] = now()
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.silentFrom, host)
	}
}

func (r *run) pause(host *machine, length float64) {
	spring := r.load.ambush(host)
	defer r.begin(away, "pause", host)()
	r.rec.tested("P9")
	host.signal(syscall.SIGSTOP)
	end := r.silence(host)
	sleep(length)
	end()
	spring()
	sleep(0.02)
	host.signal(syscall.SIGCONT)
}

// restart keeps the state directory.
func (r *run) restart(host *machine, signal syscall.Signal, length float64) {
	defer r.begin(away, fmt.Sprintf("%v, and restarted on its directory", signal), host)()
	host.end(signal)
	sleep(length)
	r.start(host)
}

// hitOneNode kills or pauses one of a server's nodes. The server starts it again.
func (r *run) hitOneNode(host *machine, rng *rand.Rand) {
	if pids := r.nodePids(host); len(pids) > 0 {
		if pid := oneOf(rng, pids...); rng.Intn(2) == 0 {
			defer r.begin(away, "kill one node of a server", host)()
			syscall.Kill(pid, syscall.SIGKILL)
			sleep(1.2)
		} else {
			defer r.begin(away, "pause one node of a server", host)()
			syscall.Kill(pid, syscall.SIGSTOP)
			sleep(oneOf(rng, 0.3, 1, 5))
			syscall.Kill(pid, syscall.SIGCONT)
		}
	}
}

// destroy takes a machine's memory. With its power off, not even its closed ports answer.
// Its directory is set aside, for a later return on an old disk.
func (r *run) destroy(host *machine, isPowerOff, counts bool) {
	what, class := map[bool]string{true: "power off", false: "kill and wipe"}[isPowerOff], destroyed
	if !counts {
		what, class = what+", after a drain", harmless
	}
	end, mend := r.begin(class, what, host), func() {}
	host.faults.Add(1)
	if isPowerOff {
		mend = r.drop([]string{host.ip}, r.others(host.ip), 100, true)
	}
	host.kill()
	if os.RemoveAll(host.dir + ".aside"); !strings.HasSuffix(r.rec.Episode, "memory") {
		os.Rename(host.dir, host.dir+".aside")
	}
	os.RemoveAll(host.dir)
	endSilence := r.silence(host)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dead[host] = func() {
		endSilence()
		mend()
		// A drain outlasts its node.
		if !counts {
			r.cancelDrain(host)
		}
		host.faults.Add(-1)
	}
	if !counts {
		end()
		return
	}
	r.losses, r.lastLoss, r.whenSafe = r.losses+1, now(), append(r.whenSafe, end)
}

// revive starts a destroyed machine at its old address, on whatever its directory now has.
func (r *run) revive(host *machine) {
	r.mu.Lock()
	end := r.dead[host]
	delete(r.dead, host)
	r.mu.Unlock()
	if end != nil {
		end()
		r.begin(harmless, "start again", host)()
		r.rec.tested("P8")
		r.start(host)
	}
}

func (r *run) deadHosts() []*machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.hosts), func(host *machine) bool { return r.dead[host] == nil })
}

func (r *run) liveHosts() []*machine {
	return slices.DeleteFunc(slices.Clone(r.hosts), func(host *machine) bool { return !host.isRunning() })
}

// returnOnOldDisk brings a machine back on a directory that is `age` seconds old, or older.
func (r *run) returnOnOldDisk(host *machine, rng *rand.Rand, age float64) {
	old, how := host.oldCopy(), oneOf(rng, "a copy", "all files in place", "lane files in place", "its own earlier directory")
	os.RemoveAll(old)
	if how != "its own earlier directory" || os.Rename(host.dir+".aside", old) != nil {
		end := r.begin(away, "pause, for a copy of its directory", host)
		host.signal(syscall.SIGSTOP)
		r.execute(time.Minute, "cp", "-a", "--sparse=always", host.dir, old)
		host.signal(syscall.SIGCONT)
		end()
		how = strings.Replace(how, "its own earlier directory", "a copy", 1)
	}
	sleep(age)
	r.destroy(host, false, true)
	if strings.HasSuffix(how, "in place") {
		os.Rename(host.dir+".aside", host.dir)
		filepath.WalkDir(old, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (how == "all files in place" || filepath.Ext(path) != "") {
				bytes, _ := os.ReadFile(path)
				os.WriteFile(host.dir+strings.TrimPrefix(path, old), bytes, 0o600)
			}
			return nil
		})
	} else {
		os.Rename(old, host.dir)
	}
	r.begin(harmless, "old disk: "+how, host)()
	sleep(oneOf(rng, 0, 0, 0.5, 2))
	r.revive(host)
}

// cut breaks some of a host's links. The second crowd of clients often still reaches it.
func (r *run) cut(host *machine, rng *rand.Rand, length float64) {
	self, peers := []string{host.ip}, slices.DeleteFunc(shuffled(rng, ips(r.hosts[:r.layout.hosts]...)), func(ip string) bool { return ip == host.ip })
	from, to, bothWays := self, r.others(host.ip, clientIP(1)), true
	what := oneOf(rng, "from all but stubborn clients", "from all but stubborn clients", "from all", "outgoing only", "incoming only",
		"from its peers", "from some peers", "from one peer, one way", "from the controllers", "from one controller and some peers")
	switch what {
	case "from all":
		to = r.others(host.ip)
	case "outgoing only":
		bothWays = false
	case "incoming only":
		from, to, bothWays = to, from, false
	case "from its peers":
		to = peers
	case "from some peers":
		to = peers[:1+rng.Intn(len(peers)-1)]
	case "from one peer, one way":
		to, bothWays = peers[:1], false
	case "from the controllers":
		to = ips(r.controllers...)
	case "from one controller and some peers":
		to = append(peers[:1+rng.Intn(3)], oneOf(rng, r.controllers...).ip)
	}
	if strings.Contains(what, "some") || strings.Contains(what, "one") {
		what += fmt.Sprint(" ", to)
	}
	defer r.begin(away, "cut "+what, host)()
	r.rec.tested("P9")
	defer r.drop(from, to, 100, bothWays)()
	sleep(length)
}

// split parts the network in two. The lesser side has some hosts, the stubborn clients, and perhaps a
// controller, with or without a member of etcd.
func (r *run) split(hosts []*machine, rng *rand.Rand, length float64) {
	side, class := append(ips(hosts...), clientIP(1)), away
	if i := rng.Intn(6); i < 3 {
		if side = append(side, r.controllers[i].ip); rng.Intn(2) == 0 {
			side = append(side, r.etcds[i].ip)
			defer r.begin(noControl, "etcd may have to elect a leader")()
		}
	}
	defer r.begin(class, fmt.Sprint("split off ", side), hosts...)()
	r.rec.tested("P9")
	defer r.drop(side, r.others(side...), 100, true)()
	sleep(length)
}

func (r *run) cutClients(rng *rand.Rand, length float64) {
	from, to := []string{clientIP(rng.Intn(2))}, shuffled(rng, ips(r.hosts...))[:3]
	if rng.Intn(2) == 0 {
		from, to = to, from
	}
	defer r.begin(harmless, fmt.Sprint("cut ", from, " to ", to))()
	defer r.drop(from, to, 100, false)()
	sleep(length)
}

// losePackets spares only the clients that measure.
func (r *run) losePackets(hosts []*machine, percent int, length float64) {
	defer r.begin(badLinks, fmt.Sprintf("lose %d%% of the packets", percent), hosts...)()
	if len(hosts) == 0 {
		hosts = r.hosts
	}
	defer r.drop(ips(hosts...), r.others(clientIP(2), operatorIP), percent, true)()
	sleep(length)
}

func (r *run) congest(hosts []*machine, rate string, length float64) {
	defer r.begin(badLinks, fmt.Sprintf("links of %s at %d hosts", rate, len(hosts)), hosts...)()
	r.rec.tested("P40")
	each(hosts, func(host *machine) {
		defer r.throttle(host, rate)()
		sleep(length)
	})
}

// hitControl kills, pauses or cuts off some of the controllers or of etcd.
func (r *run) hitControl(group []*machine, how string, length float64) {
	class := noControl
	if len(group) < 3 && slices.Contains(r.controllers, group[0]) {
		class = harmless
	}
	defer r.begin(class, how+" "+joined(group, "NAME"))()
	r.rec.tested("P18")
	each(group, func(m *machine) {
		switch how {
		case "kill":
			m.kill()
			defer r.start(m)
		case "pause":
			m.signal(syscall.SIGSTOP)
			defer m.signal(syscall.SIGCONT)
		case "cut from etcd":
			defer r.drop([]string{m.ip}, ips(r.etcds...), 100, true)()
		case "cut from half the hosts":
			defer r.drop([]string{m.ip}, ips(r.hosts[:r.layout.hosts/2+m.index-1]...), 100, true)()
		default:
			defer r.drop([]string{m.ip}, r.others(m.ip), 100, true)()
		}
		sleep(length)
	})
}

func (r *run) snapshotStore() bool {
	return slices.ContainsFunc(r.etcds, func(m *machine) bool {
		_, ok := r.execute(3*time.Second, "etcdctl", "--endpoints", m.ip+":2379", "snapshot", "save", scratch+"/snapshot")
		return ok
	})
}

// setStoreBack restores the snapshot, or empties the store. Controllers that are restarted with it remember nothing.
func (r *run) setStoreBack(isEmptied bool, restarted []*machine) {
	defer r.begin(noControl, fmt.Sprintf("etcd %s, restarting [%s]", map[bool]string{true: "emptied", false: "set back"}[isEmptied], joined(restarted, "NAME")))()
	r.rec.tested("P8", "P18")
	if isEmptied {
		r.rec.tested("P64")
	}
	each(r.etcds, func(m *machine) {
		if os.RemoveAll(m.dir + ".next"); !isEmptied {
			out, ok := r.execute(time.Minute, slices.Concat([]string{"etcdctl", "snapshot", "restore", scratch + "/snapshot"}, r.etcdFlags(m), []string{"--data-dir", m.dir + ".next"})...)
			must(ok, "%s", out)
		}
	})
	each(slices.Concat(r.etcds, restarted), (*machine).kill)
	for _, m := range r.etcds {
		os.RemoveAll(m.dir)
		os.Rename(m.dir+".next", m.dir)
	}
	each(slices.Concat(r.etcds, restarted), r.start)
	sleep(2)
}

// drain tells whether each of the host's nodes was said to be free to stop. If not, the drain is called off.
func (r *run) drain(host *machine, patience time.Duration) bool {
	defer r.begin(harmless, "drain", host)()
	nodes, failures := r.nodesOf(host), make(chan bool, r.perHost)
	each(nodes, func(node string) {
		if _, ok := r.operate(patience, "drain", node); !ok {
			failures <- true
		}
	})
	if len(failures) == 0 {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.whenSafe = append(r.whenSafe, func() { r.cancelDrain(host) })
	go r.cancelDrain(host)
	return false
}

func (r *run) cancelDrain(host *machine) {
	each(r.nodesOf(host), func(node string) { r.operate(5*time.Second, "drain", "--cancel", node) })
}

func (r *run) join() {
	for _, host := range r.hosts {
		if !host.hasStarted.Swap(true) {
			r.begin(harmless, "join", host)()
			r.start(host)
			return
		}
	}
}

func (r *run) setRepairRate(rate uint64) {
	r.repairRate.Store(rate)
	r.changeMap(r.controllers, 5*time.Second)
}

// settle waits for protection, and only then forgets the machines that were destroyed.
// Dead hosts are started again first, unless `keepsDead` and enough are left.
func (r *run) settle(keepsDead bool) bool {
	if r.isStuck {
		return false
	}
	if !keepsDead || !r.holdsStripes(r.liveHosts()) {
		each(r.deadHosts(), r.revive)
	}
	r.rec.tested("P15")
	// `status` may be a second or two behind.
	time.Sleep(time.Duration(r.lastLoss+5*second/2-now()) * time.Microsecond)
	start, isHurried, lastAvailable := now(), false, now()
	for s := r.status(); s.Health != "protected"; s = r.status() {
		if s.Health != "unavailable" {
			lastAvailable = now()
		}
		if now() > start+90*second || now() > lastAvailable+30*second {
			r.operate(8*time.Second, "status", "--all")
			r.rec.breach("P15", "protection did not return", "%.0f s after the last fault, with %d machines destroyed: %s: %.300s", seconds(now()-start), r.losses, s.Health, s.Summary)
			r.isStuck = true
			return false
		}
		// The operator restarts only the hosts that are named, and each once. They already count as destroyed.
		isNamed := func(host *machine) bool {
			return strings.Contains(s.Summary, "removed or spoiled") && strings.Contains(s.Summary, " "+host.ip+":")
		}
		each(r.spoiled, func(host *machine) {
			if isNamed(host) {
				r.restart(host, syscall.SIGKILL, 0)
			}
		})
		r.spoiled = slices.DeleteFunc(r.spoiled, isNamed)
		if now() > start+4*second && !isHurried {
			isHurried = true
			r.setRepairRate(GiB)
		}
		sleep(0.3)
	}
	if r.needsScrub {
		r.needsScrub, r.isStuck = false, !r.scrubClean()
		return r.settle(keepsDead)
	}
	r.mu.Lock()
	ends := r.whenSafe
	r.losses, r.whenSafe, r.spoiled = 0, nil, nil
	r.mu.Unlock()
	together(ends...)
	r.begin(harmless, "protected")()
	if isHurried {
		r.setRepairRate(r.options.repairRate)
	}
	return true
}

// awaitMoves gives planned moves a minute to end.
func (r *run) awaitMoves() {
	for deadline := now() + 60*second; r.status().Repair.Moves > 0 && now() < deadline; {
		r.setRepairRate(GiB)
	}
}

// judgePlacement holds `protected` to a host being one failure, and a rack at most m.
func (r *run) judgePlacement(s status) {
	if s.Health != "protected" {
		return
	}
	r.rec.tested("P37")
	for _, stripe := range s.Stripes {
		onHost, inRack := map[string]int{}, map[string]int{}
		for _, it := range stripe.Places {
			onHost[it.Host]++
			inRack[it.Rack]++
			if it.Host != "" && onHost[it.Host] > 1 || it.Rack != "" && inRack[it.Rack] > r.m {
				r.rec.breach("P37", "status said protected of a stripe that crowds a host or a rack", "%v", stripe.Places)
				return
			}
		}
	}
}

// watch samples the memory and `status` until the load stops.
func (r *run) watch(raw int64) {
	for ; !r.load.stopped.Load(); sleep(1.5) {
		start := now()
		s := r.status()
		r.mu.Lock()
		for host, from := range r.silentFrom {
			holds := func(it place) bool { return strings.HasPrefix(it.Address, host.ip+":") }
			for _, stripe := range s.Stripes {
				if from < start-4*second && s.Health == "protected" && slices.ContainsFunc(stripe.Places, holds) {
					r.rec.breach("P20", "status said protected of a stripe on a host that is off", "%s, since %.2f s", host.name, seconds(from))
					break
				}
			}
		}
		r.mu.Unlock()
		r.judgePlacement(s)
		sample := MemorySample{At: now(), Raw: raw + r.ballastBytes.Load(), Clients: int(openConns.Load())}
		sample.Used, sample.Largest, sample.Nodes = r.memory()
		r.rec.locked(func() {
			out, _, _ := r.rec.situation(now(), faultGrace)
			sample.Calm = s.Health == "protected" && s.Repair.Moves == 0 && len(out) == 0
			r.rec.Memory = append(r.rec.Memory, sample)
		})
		if r.rec.tested("P20"); sample.Calm {
			r.rec.tested("P22")
		}
	}
}
