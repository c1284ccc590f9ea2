package main

// Episodes in which writers wait for the backup with WAITAOF, until the power is cut.

import (
	"fmt"
	"slices"
	"time"
)

const buyers, receiptsPerBuyer = 60, 12

// addReceipts makes keys that have one writer each. A buyer's first is in the slot of a hot key.
func (l *load) addReceipts() {
	for i := range buyers * receiptsPerBuyer {
		name := fmt.Sprint("receipt:", i)
		if i%receiptsPerBuyer == 0 {
			name = stageTag(i/receiptsPerBuyer%2*(i%stageCount)) + ":" + name
		}
		l.receipts = append(l.receipts, l.addKey(name, fickleString, 1, short))
	}
}

// keepBuying writes some of its keys, and mostly waits for them on the connection of the last.
func (c *client) keepBuying(keys []*key, nodeFor func(*key) int16) {
	unstored := map[*conn][]int{}
	for !c.stopped.Load() {
		sleep(0.1 * c.rng.Float64())
		k := oneOf(c.rng, keys[0], oneOf(c.rng, keys...))
		node, first, isStored := nodeFor(k), len(c.ops), false
		write, _ := c.set(k)
		wait := step{command{"WAITAOF", "1", "0", oneOf(c.rng, "20", "300", "1500", "1500")}, func(r reply, op Op) {
			counts, _ := as[[]reply](c, r, op)
			isStored = slices.Equal(counts, []reply{int64(1), int64(0)})
			c.rec.note(fmt.Sprintf("answers of WAITAOF: %.20s", fmt.Sprint(r)), 1)
		}}
		steps := oneOf(c.rng, []step{write}, []step{write}, []step{write, wait})
		outcomes := c.run(node, steps...)
		// A write that has followed an ASK was sent after the WAITAOF of its pipeline.
		isInOrder := outcomes[0].Call <= outcomes[len(steps)-1].Call
		link := c.conns[node]
		if link == nil || outcomes[0].Out != done || outcomes[0].Node != node || !isInOrder {
			continue
		}
		if unstored[link] = append(unstored[link], first); len(steps) == 1 && c.rng.Intn(3) > 0 {
			c.run(node, wait)
		}
		if isStored {
			for _, index := range unstored[link] {
				c.ops[index].IsStored = true
			}
			c.rec.tested("P96")
			delete(unstored, link)
		}
	}
}

// cutPowerAmidWaits cuts the power just after a fault, when only WAITAOF vouches for any recent write.
func (r *run) cutPowerAmidWaits() {
	l := r.load
	r.rec.CaughtUpAt = now()
	out, ok := r.operate(90*time.Second, "backup")
	must(ok, "the backup did not catch up: %s", out)
	for i, keys := range slices.Collect(slices.Chunk(l.receipts, receiptsPerBuyer)) {
		l.spawn(&l.running, i%2, 4*time.Second, func(c *client) {
			nodeFor := func(k *key) int16 { return c.owner(k.slot) }
			if len(l.fanCrowds) > 0 {
				c.crowd = oneOf(c.rng, l.fanCrowds...)
			} else if r.gateway != nil && i%3 > 0 {
				c.timeout, nodeFor = gatewayPatience, func(*key) int16 { return r.gatewayNode() }
			}
			c.keepBuying(keys, nodeFor)
		})
	}
	if r.round([]string{"pause", "restart", "destroy", "cut"}, r.rng.Intn(3)); !r.settle(false) {
		return
	}
	sleep(3)
	host, delay := r.someHosts(1)[0], oneOf(r.rng, 0.3, 0.8, 1.5, 3)
	lastFault := oneOf(r.rng,
		func() { r.destroy(host, false, true); r.revive(host) },
		func() { r.keepAway(host, "cut", delay+0.5) },
		func() { r.keepAway(host, "restart", 0) },
		r.join)
	together(lastFault, func() { sleep(delay); r.cutPower() })
}

// thenRestore restores the backup once all the clients of an episode that cuts the power have ended.
func thenRestore(episode func(*run)) func(*run) {
	return func(r *run) {
		if episode(r); r.unpowered != nil {
			r.restoreAll()
			must(r.rec.Tested["P96"] > 100, "WAITAOF confirmed hardly any write")
		}
	}
}
