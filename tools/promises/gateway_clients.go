package main

// Episodes in which the check's own clients use a gateway, beside those at the nodes. A key has one history.

import (
	"fmt"
	"math/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Longer than a gateway tries a write.
const gatewayPatience = 20 * time.Second

// gatewayNode is the last of the record's nodes.
func (c *cluster) gatewayNode() int16 { return int16(len(c.rec.Nodes) - 1) }

func (c *client) viaGateway(steps ...step) {
	for i, op := range c.run(c.cluster.gatewayNode(), steps...) {
		if op.Out == unknown {
			c.rec.note(fmt.Sprintf("answers of %s through a gateway", c.rec.wordAt(op.Note)), 1)
		} else if note := c.rec.wordAt(op.Note); note == "MOVED" || note == "ASK" {
			c.rec.breach("P84", "a gateway redirected its client", "%s", steps[i].command[0])
		}
	}
}

// hotKeys are the busiest of each family, but for the large collections.
func (l *load) hotKeys() (keys []*key) {
	for _, f := range l.families {
		if k := f.keys[0]; k.width <= 8 {
			keys = append(keys, k)
		}
	}
	return keys
}

// besideGateway plays an episode with three more sorts of clients. Some work through the gateway as others do at the
// nodes. Some read a hot key there, so that their reads are shared. And some write that key at its node, and at
// once read it at the gateway.
func besideGateway(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P84")
		r.openGateway()
		var group sync.WaitGroup
		var isOver atomic.Bool
		hot := r.load.hotKeys()
		for i := range 52 {
			r.load.spawn(&group, 2, gatewayPatience, func(c *client) {
				for !isOver.Load() {
					// All wake together, and turn to another key every 2 s.
					const beat = second / 40
					time.Sleep(time.Duration(beat-now()%beat) * time.Microsecond)
					switch k := hot[now()/(2*second)%int64(len(hot))]; {
					case i < 12:
						var steps []step
						for range oneOf(c.rng, 1, 1, 1, 8) {
							steps = append(steps, c.anyStep(c.pick(c.rng)))
						}
						c.viaGateway(steps...)
					case i < 36:
						c.viaGateway(c.readAll(k))
						c.viaGateway(c.readAll(k))
					default:
						// Out of step, so that some find a shared read already under way.
						sleep(0.2 * c.rng.Float64())
						c.timeout = time.Second
						c.run(c.owner(k.slot), c.anyStep(k))
						c.timeout = gatewayPatience
						c.viaGateway(c.readAll(k))
					}
				}
			})
		}
		episode(r)
		isOver.Store(true)
		group.Wait()
	}
}

// flushAtGateway counts as a removal of every key. Since it may be repeated, it may also remove any write meanwhile.
func (r *run) flushAtGateway(*rand.Rand) {
	c, node := r.load.newClient(r.load.crowds[2], 2*gatewayPatience), r.gatewayNode()
	defer c.finish()
	r.load.isFlushed.Store(true)
	call := now()
	replies, times := c.send(node, command{"FLUSHALL"})
	op := c.outcome(node, "FLUSHALL", replies[0], call, times[0])
	r.rec.tested("P27")
	r.rec.note("flushes through a gateway that got "+fmt.Sprintf("%.100s", replies[0]), 1)
	const mostRepeats = 8
	flushes := slices.Repeat([]Flush{{op, make([]bool, slotCount)}}, mostRepeats)
	flushes = append(flushes, Flush{op, slices.Repeat([]bool{true}, slotCount)})
	r.rec.locked(func() { r.rec.Flushes = append(r.rec.Flushes, flushes...) })
}

// rewriteWithTickets keeps the nodes' receipts at their limits, with replies that are whole values.
func (r *run) rewriteWithTickets() {
	r.openGateway()
	keys := r.load.families[0].keys
	for range 8 {
		r.load.spawn(&r.load.running, 2, gatewayPatience, func(c *client) {
			for !c.stopped.Load() {
				var steps []step
				for i := range 100 {
					k := oneOf(c.rng, keys...)
					s, _ := c.set(k)
					if i%4 == 0 {
						s = c.swap(k)
					}
					steps = append(steps, s)
				}
				c.viaGateway(steps...)
				r.rec.note("writes with tickets beside the measure of memory", len(steps))
			}
		})
	}
	sleep(40)
	r.memoryBound()
}

// loseGatewaysReplies holds back what the nodes send to the gateway, while other clients go on. At times it then breaks
// those connections, so that the gateway repeats what has run.
func (r *run) loseGatewaysReplies(isOver *atomic.Bool) {
	rng := rand.New(rand.NewSource(r.rec.Seed))
	for gateway := []string{operatorIP}; !isOver.Load(); sleep(0.5) {
		hosts := shuffled(rng, r.hosts[:r.layout.hosts])[:r.layout.hosts/2]
		end, mend := r.begin(harmless, "their replies to the gateway are held back", hosts...), r.drop(ips(hosts...), gateway, 100, false)
		if sleep(0.1); rng.Intn(2) == 0 {
			stopResets := r.reject(hosts, gateway, "with tcp reset")
			mend()
			sleep(0.3)
			mend = stopResets
		}
		together(mend, end)
	}
}

func (r *run) gatewayLinks() {
	var isOver atomic.Bool
	together(func() { r.loseGatewaysReplies(&isOver) }, func() {
		random("destroy", "restart", "pause", "move")(r)
		isOver.Store(true)
	})
}

// farGateway has the gateway on the machine of a host that never joins.
func (r *run) farGateway() {
	for _, host := range r.liveHosts() {
		defer r.delayTo(r.hosts[len(r.hosts)-1:], host, 0.006)()
	}
	random("destroy", "restart", "pause")(r)
}
