package main

// Episodes in which crowds read hot keys, so that their slots get fronts. A key has one history, whichever node is asked.

import (
	"fmt"
	"math/rand"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// So few reads a second get a key its fronts.
	hotKeyReads = 200
	// Nodes direct a client by its address. The last of these is only for finding a slot's owner.
	fanAddresses = 10
	// The first stage is always hot, and the others take turns. Each cools and loses its fronts before its next turn.
	stageCount, stageTurn = 9, 2 * second
	desksPerStage         = 6
)

func fanIP(i int) string { return clientIP(3 + i) }

// A stage is the keys of one hash tag.
type stage struct {
	tag    string
	banner *key   // The hot key.
	props  []*key // With the banner.
	bank   *key
	desks  []*key // Each has one writer.
}

// stageTag shares some stages' slots with a queue, and the others with the busiest player of a worker of the game.
func stageTag(i int) string {
	if i%4 == 3 {
		return queue(i/4*queueCount/2 + i/4).String()
	}
	worker := i%3*gameWorkers + (i+1)%steadyWorkers
	return strings.TrimPrefix(player(worker*playersPerWorker).key(""), ":")
}

func (l *load) addStages() {
	for i := range stageCount {
		s := &stage{tag: stageTag(i)}
		s.props = []*key{l.addKey(s.tag+":notice", fickleString, 1, noise), l.addKey(s.tag+":tally", counterKey, 1, score), l.addKey(s.tag+":crate", hashKey, 8, short)}
		s.banner, s.bank = s.props[(i+int(l.rec.Seed))%len(s.props)], l.addKey(s.tag+":bank", bankKey, 1, noise)
		for j := range desksPerStage {
			s.desks = append(s.desks, l.addKey(fmt.Sprint(s.tag, ":desk", j), fickleString, 1, short))
		}
		l.stages = append(l.stages, s)
	}
}

// hotStage gives the first stage for an even number, and else the one whose turn it is.
func (l *load) hotStage(number int) *stage {
	return l.stages[number%2*(1+int(now()/stageTurn)%(stageCount-1))]
}

// warmStage is mostly a hot one, and at times one that is cooling or has lost its fronts.
func (c *client) warmStage() *stage {
	if c.rng.Intn(4) == 0 {
		return oneOf(c.rng, c.stages...)
	}
	return c.hotStage(c.rng.Intn(2))
}

// nodeFor mostly follows the map. But any node may be a front, or have been one.
func (c *client) nodeFor(k *key) int16 {
	if c.rng.Intn(10) == 0 {
		return c.cluster.anyNode(c.rng)
	}
	return c.owner(k.slot)
}

// trueOwner goes by the answer to a script, which no front takes. It gives -1 if it cannot tell.
func (c *client) trueOwner(k *key) int16 {
	node := c.cluster.soundNode(c.rng)
	replies, _ := c.send(node, command{"EVAL_RO", "return 1", "1", k.name})
	if text, isError := replies[0].(failure); isError {
		words := strings.Fields(string(text))
		return int16(slices.Index(c.rec.Nodes, words[len(words)-1]))
	}
	return node
}

// cheer reads a hot key, in step with the other fans so that their reads are shared.
func (c *client) cheer(k *key) {
	const beat = second / 40
	time.Sleep(time.Duration(beat-now()%beat) * time.Microsecond)
	for range 2 {
		var steps []step
		for range oneOf(c.rng, 1, 1, 1, 3) {
			steps = append(steps, c.readAll(k))
		}
		c.run(c.owner(k.slot), steps...)
	}
}

// writeAndLook writes a stage's keys, and at once reads them at another node, where an older read may be under way.
func (c *client) writeAndLook() {
	sleep(0.05 * c.rng.Float64())
	s := c.warmStage()
	k, node := oneOf(c.rng, s.banner, oneOf(c.rng, s.props...)), c.nodeFor(s.banner)
	steps := []step{c.anyStep(k)}
	for range oneOf(c.rng, 0, 0, 0, 2, 12) {
		steps = append(steps, c.anyStep(oneOf(c.rng, s.props...)))
		// Between them may lie a request for one of the node's own slots.
		steps = append(steps, c.stepsAt(node, c.crowds[2].table.Load(), c.rng.Intn(2), (*client).anyStep)...)
	}
	c.run(node, steps...)
	if c.cluster.rec.Nodes[c.cluster.gatewayNode()] == openGatewayAddress && c.rng.Intn(3) == 0 {
		patience := c.timeout
		c.timeout = gatewayPatience
		c.viaGateway(c.readAll(k), c.readAll(k), c.anyStep(k))
		c.timeout = patience
	}
	c.run(max(0, oneOf(c.rng, c.fanCrowds...).table.Load()[k.slot]), c.readAll(k))
}

// keepDesk is a key's only writer. If it gives a write up, it writes again elsewhere, and watches for the first to come late.
func (c *client) keepDesk(k *key) {
	sleep(0.03 * c.rng.Float64())
	node := c.nodeFor(k)
	if host := c.lateHost.Load(); host != nil {
		node = int16(host.index * c.cluster.perHost)
	}
	// Behind a read that is forwarded apart, the write is redirected shortly before its client gives up.
	first, _ := c.set(k)
	steps := oneOf(c.rng, []step{first}, []step{c.readAll(k), {command{"PING"}, func(reply, Op) {}}, first})
	if c.run(node, steps...)[len(steps)-1].Out != unknown {
		return
	}
	c.hangUp(node)
	for deadline := now() + 3*second; now() < deadline; sleep(0.005) {
		other := c.cluster.anyNode(c.rng)
		if again, _ := c.set(k); other != node && c.run(other, again)[0].Out == done {
			c.rec.note("writes of a fronted slot that were given up, and overwritten at another node", 1)
			for end := now() + 2*second; now() < end; sleep(0.1) {
				c.run(other, c.readAll(k))
			}
			return
		}
	}
}

// bankOnStage sends what no front forwards.
func (c *client) bankOnStage() {
	sleep(0.1 * c.rng.Float64())
	if k := c.warmStage().bank; c.rng.Intn(2) == 0 {
		c.transferByWatch(c.nodeFor(k), k)
	} else {
		c.run(c.nodeFor(k), c.readAll(k), c.anyStep(k), c.readAll(k))
	}
}

// countWithTicket sends one increment to any nodes until one answers it. All the tries are recorded as one.
func (c *client) countWithTicket() {
	sleep(0.05 * c.rng.Float64())
	k, number, call := c.warmStage().props[1], time.Now().UnixMicro(), now()
	words := command{"ONCE", fmt.Sprintf("%x.%x.%[2]x.0", c.rng.Uint64(), number), "INCR", k.name}
	var first reply
	op := Op{Call: call, Out: unknown, Command: c.word("ONCE")}
	for deadline := call + 5*second; now() < deadline; sleep(0.01) {
		node := c.nodeFor(k)
		replies, times := c.send(node, words)
		if _, isCount := replies[0].(int64); !isCount {
			continue
		} else if first != nil {
			if c.rec.tested("P88"); replies[0] != first {
				c.rec.breach("P88", "two tries of one ticket got different replies", "%s at %s: %v, then %v", k.name, c.rec.Nodes[node], first, replies[0])
			}
			break
		}
		first, op.Out, op.Ret, op.Node = replies[0], done, times[0], node
	}
	c.noteIncrement(k)(first, op)
}

// countFronts notes how many of the fans are shown a front, so that an episode with none does not pass.
func (c *client) countFronts() (count int) {
	for _, s := range []*stage{c.hotStage(0), c.hotStage(1)} {
		owner := c.trueOwner(s.banner)
		for _, crowd := range c.fanCrowds {
			if node := crowd.table.Load()[s.banner.slot]; owner >= 0 && node != owner {
				count++
			}
		}
		c.rec.note("looks at where a hot key's fans are sent", len(c.fanCrowds))
	}
	c.rec.note("looks at where a hot key's fans are sent that showed a front", count)
	return count
}

// withFans plays an episode while the stages are hot. Half of its rounds of faults begin with a hot slot's owner.
func withFans(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P94")
		l := r.load
		var group sync.WaitGroup
		var isOver atomic.Bool
		repeat := func(crowd *crowd, timeout time.Duration, body func(*client)) {
			l.spawn(&group, 2, timeout, func(c *client) {
				for c.crowd = crowd; !isOver.Load(); {
					body(c)
				}
			})
		}
		for i := range fanAddresses - 1 {
			l.fanCrowds = append(l.fanCrowds, l.newCrowd(fanIP(i), [...]int64{second / 2, 5 * second}[i%2], r.anyNode))
		}
		plain, bankers := l.fanCrowds[1:], l.fanCrowds[0]
		for i := range 32 {
			repeat(plain[i/2%len(plain)], oneOf(r.rng, 400*time.Millisecond, 4*time.Second), func(c *client) { c.cheer(l.hotStage(i).banner) })
		}
		for i := range plain {
			// A machine that writes goes to the owner, so most of the fans only read.
			crowd := plain[i%2]
			repeat(crowd, oneOf(r.rng, 400*time.Millisecond, 4*time.Second), (*client).writeAndLook)
			repeat(crowd, 20*time.Second, func(c *client) { c.takeTurns(c.warmStage().tag, c.nodeFor, &isOver) })
			if i < desksPerStage {
				repeat(crowd, oneOf(r.rng, 250*time.Millisecond, 500*time.Millisecond), func(c *client) { c.keepDesk(c.warmStage().desks[i]) })
			} else {
				repeat(crowd, 300*time.Millisecond, (*client).countWithTicket)
			}
		}
		repeat(bankers, 4*time.Second, (*client).bankOnStage)
		repeat(bankers, 4*time.Second, (*client).bankOnStage)
		for _, node := range r.startedNodes() {
			l.spawn(&l.running, 2, 20*time.Second, func(c *client) {
				c.crowd = bankers
				c.track(node, func(*rand.Rand) *key { return c.warmStage().props[0] })
			})
		}
		var shown atomic.Int64
		scouts := &crowd{ip: fanIP(fanAddresses - 1)}
		repeat(scouts, time.Second, func(c *client) { shown.Add(int64(c.countFronts())); sleep(0.5) })
		r.pickTarget = func() *machine {
			c := l.newClient(scouts, time.Second)
			defer c.finish()
			if owner := c.trueOwner(c.warmStage().banner); owner >= 0 && c.rng.Intn(2) == 0 {
				return r.hosts[int(owner)/r.perHost]
			}
			return nil
		}
		sleep(2)
		episode(r)
		isOver.Store(true)
		group.Wait()
		must(shown.Load() > 50, "hardly any fan was shown a front")
	}
}

// delayFronts makes the packets from one host late, so that a forwarded read outlives its client. Or else those to it,
// so that a reply is on its way for longer than a write takes.
func delayFronts(r *run, rng *rand.Rand) {
	defer sleep(0.5)
	hosts := r.hosts[:r.layout.hosts]
	host := oneOf(rng, hosts...)
	if rng.Intn(2) == 0 {
		r.load.lateHost.Store(host)
		defer r.load.lateHost.Store(nil)
		r.lengthenRoundTrips(host, oneOf(rng, 0.1, 0.15, 0.18, 0.4, 0.9), 1.5)
		return
	}
	defer r.begin(badLinks, "packets to it are late", host)()
	for _, sender := range hosts {
		defer r.delayTo([]*machine{host}, sender, 0.05)()
	}
	sleep(1.5)
}

// cutFans loses what some fans send to some hosts, or what those answer.
func cutFans(r *run, rng *rand.Rand) {
	from, to := []string{fanIP(rng.Intn(fanAddresses - 1)), fanIP(rng.Intn(fanAddresses - 1))}, shuffled(rng, ips(r.hosts...))[:6]
	if losesReplies := rng.Intn(2) == 0; losesReplies {
		from, to = to, from
	}
	end, mend := r.begin(harmless, fmt.Sprint("cut ", from, " to ", to)), r.drop(slices.Compact(from), slices.Compact(to), 100, false)
	sleep(oneOf(rng, 0.3, 0.7, 2))
	together(mend, end)
	sleep(2)
}
