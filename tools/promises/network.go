package main

// Faults of the network that are more than a loss of packets: firewalls that reject, long round
// trips, racks, and requests that arrive late.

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
	"unsafe"
)

// reject has a firewall around `side` refuse its connections with `others`, in both directions, as a
// closed port would.
func (c *cluster) reject(side []*machine, others []string, answer string) (mend func()) {
	table, peers := fmt.Sprint("firewall", c.firewalls.Add(1)), strings.Join(others, ",")
	chain := func(hook, address string) string {
		return fmt.Sprintf("chain at_%[1]s {\ntype filter hook %[1]s priority 0\nip %s {%s} tcp flags & rst == 0 reject %s\n}\n", hook, address, peers, answer)
	}
	apply := func(script string) {
		each(side, func(m *machine) { shell(script, "nsenter", "--net=/run/netns/"+m.name, "nft", "-f", "-") })
	}
	apply("table ip " + table + " {\n" + chain("input", "saddr") + chain("output", "daddr") + "}\n")
	return func() { apply("delete table ip " + table + "\n") }
}

func (r *run) firewall(side []*machine, rng *rand.Rand, length float64) {
	answer := oneOf(rng, "with icmp type port-unreachable", "with tcp reset")
	defer r.begin(away, "behind a firewall that rejects "+answer, side...)()
	r.rec.tested("P9")
	defer r.reject(side, r.others(append(ips(side...), clientIP(1))...), answer)()
	sleep(length)
}

// rejected puts up to m hosts behind a firewall while m others die. Rebuilds are slow.
func (r *run) rejected() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		count, rng := 1+r.rng.Intn(r.m), rand.New(rand.NewSource(r.rng.Int63()))
		hosts, length := r.someHosts(count+r.m), oneOf(r.rng, 3.0, 7)
		together(func() { r.firewall(hosts[:count], rng, length) }, func() { sleep(2); r.destroySome(hosts[count:], 0) })
		sleep(1)
	}
}

// A delayLine holds the packets that are routed through it, for a time that depends on their sender.
// It loses none. Not every kernel has netem.
type delayLine struct {
	opened sync.Once
	delays [256]atomic.Int64 // By the last byte of the sender's address.
}

func (d *delayLine) open() {
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	must(err == nil, "/dev/net/tun: %v", err)
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], "line")
	_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request)))
	must(errno == 0, "no tunnel could be made: %v", errno)
	shell("", "sh", "-ec", "cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/rp_filter conf/*/send_redirects")
	shell("link set line up txqueuelen 20000\nroute add default dev line table 100\nrule add iif br0 lookup 100\n", "ip", "-batch", "-")
	go d.carry(os.NewFile(uintptr(fd), "line"))
}

func (d *delayLine) carry(tunnel *os.File) {
	type held struct {
		due    int64
		packet []byte
	}
	const senderByte = 15
	queues, buffer := map[byte]chan held{}, make([]byte, 1<<16)
	for {
		length, err := tunnel.Read(buffer)
		must(err == nil, "the tunnel: %v", err)
		if length <= senderByte || buffer[0]>>4 != 4 {
			continue
		}
		sender := buffer[senderByte]
		if queues[sender] == nil {
			queue := make(chan held, 1<<16)
			queues[sender] = queue
			go func() {
				for it := range queue {
					time.Sleep(time.Duration(it.due-now()) * time.Microsecond)
					tunnel.Write(it.packet)
				}
			}()
		}
		queues[sender] <- held{now() + d.delays[sender].Load(), slices.Clone(buffer[:length])}
	}
}

// delay holds what a machine sends to hosts and controllers. Clients and etcd are spared.
func (c *cluster) delay(m *machine, oneWay float64) (mend func()) {
	return c.delayTo(slices.Concat(c.hosts, c.controllers), m, oneWay)
}

func (c *cluster) delayTo(receivers []*machine, m *machine, oneWay float64) (mend func()) {
	c.line.opened.Do(c.line.open)
	var last int
	fmt.Sscanf(m.ip, "10.77.0.%d", &last)
	c.line.delays[last].Store(int64(oneWay * float64(second)))
	routes := func(verb string) {
		script := ""
		for _, other := range receivers {
			if other != m {
				script += fmt.Sprintf("route %s %s/32 via %s\n", verb, other.ip, operatorIP)
			}
		}
		shell(script, "ip", "-n", m.name, "-batch", "-")
	}
	routes("add")
	return func() { routes("del") }
}

func (r *run) lengthenRoundTrips(host *machine, roundTrip, length float64) {
	defer r.begin(badLinks, fmt.Sprintf("round trips of %v s", roundTrip), host)()
	defer r.delay(host, roundTrip)()
	sleep(length)
}

// distant makes every round trip long, and keeps it so while the cluster has to heal.
func (r *run) distant() {
	roundTrip := oneOf(r.rng, 0.06, 0.2, 0.3, 0.3)
	defer r.begin(badLinks, fmt.Sprintf("round trips of %v s everywhere", roundTrip))()
	for _, m := range slices.Concat(r.hosts, r.controllers) {
		defer r.delay(m, roundTrip/2)()
	}
	r.rec.tested("P40")
	sleep(4)
	hosts := r.liveHosts()
	end, mend := r.begin(away, "every link stops", hosts...), r.drop(ips(hosts...), ips(hosts...), 100, false)
	sleep(oneOf(r.rng, 1.5, 3))
	together(mend, end)
	r.round([]string{"destroy", "pause", "restart", "cut"}, r.rng.Intn(3))
	if sleep(5); r.settle(false) {
		r.load.writeEverywhere()
	}
}

// hitRack takes a rack's hosts away together, or destroys them, which counts as m failures.
func (r *run) hitRack(rack []*machine, how string, rng *rand.Rand, length float64) {
	r.rec.tested("P37")
	side := append(ips(rack...), clientIP(1))
	switch how {
	case "destroy":
		each(rack, func(host *machine) { host.signal(syscall.SIGSTOP) })
		isPowerOff := rng.Intn(2) == 0
		each(rack, func(host *machine) { r.destroy(host, isPowerOff, true) })
		r.mu.Lock()
		defer r.mu.Unlock()
		r.losses = max(r.losses, r.m)
	case "reject":
		r.firewall(rack, rng, length)
	case "cut off":
		r.split(rack, rng, length)
	case "cut from the next rack":
		next := slices.DeleteFunc(slices.Clone(r.hosts), func(host *machine) bool { return r.rackOf(host.index) != r.rackOf(rack[0].index+1) })
		defer r.begin(away, "cut between two racks, each with a controller", slices.Concat(rack, next)...)()
		defer r.drop(append(side, r.controllers[0].ip), append(ips(next...), r.controllers[1].ip), 100, true)()
		sleep(length)
	default:
		each(rack, func(host *machine) { r.keepAway(host, how, length) })
	}
}

// coldKeysAt gives some of a node's coldest keys, so that no other client is likely to write over the evidence.
func (r *run) coldKeysAt(node int16) []*key {
	const count = 30
	t := r.load.crowds[2].table.Load()
	keys := slices.DeleteFunc(slices.Clone(r.load.families[0].keys), func(k *key) bool { return t[k.slot] != node })
	return keys[max(0, len(keys)-count):]
}

// deliverLate has writes to a host time out, and be repeated elsewhere and overwritten. The clients'
// kernel goes on sending them, and they arrive once the host may have its lanes again.
func (r *run) deliverLate(host *machine, how string) {
	var ready, group sync.WaitGroup
	isDue, isOver := make(chan bool), make(chan bool)
	node := int16(host.index * r.perHost)
	for _, k := range r.coldKeysAt(node) {
		ready.Add(1)
		r.load.spawn(&group, 0, 400*time.Millisecond, func(c *client) {
			if how != "listen queue" {
				c.send(node, command{"PING"})
			}
			ready.Done()
			<-isDue
			late, _ := c.set(k)
			c.run(node, late)
			c.hangUp(node)
			c.crowd, c.timeout = c.crowds[2], time.Second
			for deadline := now() + 3*second; now() < deadline; sleep(0.1) {
				if owner := c.owner(k.slot); owner != node {
					if again, _ := c.set(k); c.run(owner, again)[0].Out == done {
						break
					}
				}
			}
			<-isOver
			c.run(c.owner(k.slot), c.readAll(k))
		})
	}
	ready.Wait()
	self, crowd := []string{host.ip}, []string{clientIP(0)}
	// TCP sends again after about 3 s, and then after 6.5 s.
	switch start := now(); how {
	case "listen queue":
		together(func() { r.pause(host, 3) }, func() { sleep(0.2); close(isDue) })
	case "drain":
		end, mend := r.begin(harmless, "late requests: a drain that is called off", host), r.drop(crowd, self, 100, false)
		close(isDue)
		if r.drain(host, 3*time.Second) {
			sleep(0.5)
			r.cancelDrain(host)
		}
		time.Sleep(time.Duration(start+11*second/2-now()) * time.Microsecond)
		together(mend, end)
	default:
		end := r.begin(away, "late requests: frozen, with its packets lost", host)
		r.rec.tested("P9")
		thaw, mend := r.drop(self, r.others(host.ip), 100, true), r.drop(crowd, self, 100, false)
		host.signal(syscall.SIGSTOP)
		close(isDue)
		sleep(3)
		thaw()
		host.signal(syscall.SIGCONT)
		sleep(2.5)
		together(mend, end)
	}
	sleep(3)
	close(isOver)
	group.Wait()
}

func (r *run) late() {
	ways := []string{"freeze", "listen queue", "drain", "freeze"}
	for end, i := now()+faultTime, r.rng.Intn(3); now() < end && !r.isStuck; i++ {
		how := ways[i%len(ways)]
		if r.setRepairRate(r.options.repairRate); how == "drain" {
			r.setRepairRate(GiB)
		}
		r.deliverLate(r.someHosts(1)[0], how)
		r.settle(false)
	}
}

// hungUp holds writes back until their clients have timed out, hung up, and saved later values at the same
// owner. None may undo the later value. Each connection has been used before, as a pool's has, so its hangup
// arrives well after its write.
func (r *run) hungUp() {
	var delayed, undone atomic.Int64
	for _, host := range r.someHosts(4) {
		node := int16(host.index * r.perHost)
		var connected, overwritten, group sync.WaitGroup
		isCut, isDelivered := make(chan bool), make(chan bool)
		for _, k := range r.coldKeysAt(node) {
			connected.Add(1)
			overwritten.Add(1)
			r.load.spawn(&group, 0, 2*time.Second, func(c *client) {
				c.send(node, command{"PING"})
				connected.Done()
				<-isCut
				late, id := c.set(k)
				c.run(node, late)
				c.crowd = c.crowds[2]
				later, _ := c.set(k)
				isSaved := c.run(node, later)[0].Out == done
				overwritten.Done()
				<-isDelivered
				if isSaved && c.run(node, c.readAll(k))[0].Out == done {
					if delayed.Add(1); k.lastSeen.Load() == id {
						undone.Add(1)
					}
				}
			})
		}
		connected.Wait()
		end, mend := r.begin(harmless, "the first crowd's requests are held back", host), r.drop([]string{clientIP(0)}, ips(host), 100, false)
		close(isCut)
		overwritten.Wait()
		together(mend, end)
		// TCP sends again after about 3 s, and then after 6.5 s.
		sleep(5.5)
		close(isDelivered)
		group.Wait()
	}
	must(delayed.Load() > 0, "no write was delayed")
	r.rec.tested("P63")
	r.rec.note("writes that arrived after their clients had hung up", int(delayed.Load()))
	r.rec.note("writes that arrived after their clients had hung up, and undid a later one", int(undone.Load()))
	if undone.Load() > 0 {
		r.rec.breach("P63", "writes of clients that had hung up undid later ones", "%d of %d", undone.Load(), delayed.Load())
	}
}
