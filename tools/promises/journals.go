package main

// Long scripts, whose changes are still being applied when a host dies and their stripe stops taking writes.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const rollCount, rollEntries = 3, 30_000

// A roll is a counter, and many keys that a script keeps equal to it.
const advanceRollScript = `
local count = redis.call('INCR', KEYS[1])
for i = 1, tonumber(ARGV[1]) do redis.call('SET', KEYS[1] .. i, count) end
return count`

func (l *load) addRolls() {
	for i := range rollCount {
		l.rolls = append(l.rolls, l.addKey(fmt.Sprintf("{roll%d}", i), counterKey, 1, score))
	}
}

func (c *client) advanceRoll(k *key) Op {
	return c.run(c.owner(k.slot), step{command{"EVAL", advanceRollScript, "1", k.name, fmt.Sprint(rollEntries)}, c.noteIncrement(k)})[0]
}

// readRoll reads a few of its keys, from both ends of the script's work.
func (c *client) readRoll(k *key) step {
	words := command{"MGET", k.name, fmt.Sprint(k.name, rollEntries), fmt.Sprint(k.name, 1+c.rng.Intn(rollEntries))}
	return step{words, func(r reply, op Op) {
		items, ok := as[[]reply](c, r, op)
		if ok && len(slices.Compact(slices.Clone(items))) != 1 {
			c.rec.breach("P89", "a long script was seen half done", "%v, %s: %v", words, c.rec.describeLive(op), items)
		} else if ok {
			count, _ := c.number(items[0], op)
			c.add(op, k.cell, read, uint64(count))
		}
	}}
}

// strandJournals takes hosts out just after each roll's script has been answered. No host is spare.
func (r *run) strandJournals() {
	r.rec.tested("P89")
	l := r.load
	var group sync.WaitGroup
	var isOver atomic.Bool
	r.ballastBytes.Add(2 * rollCount * rollEntries * 40)
	for _, k := range l.rolls {
		l.spawn(&group, 2, 4*time.Second, func(c *client) {
			for ; !isOver.Load(); sleep(0.02) {
				if c.run(c.owner(k.slot), c.readRoll(k))[0].Out != done && !k.isChased.Load() {
					l.toChase <- k
				}
			}
		})
	}
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		var scripts sync.WaitGroup
		isAnswered := make(chan bool, rollCount)
		for _, k := range l.rolls {
			l.spawn(&scripts, 2, 20*time.Second, func(c *client) {
				if c.advanceRoll(k).Out == done {
					r.rec.note("long scripts that were answered", 1)
				}
				isAnswered <- true
			})
		}
		hosts, how := r.someHosts(1+r.rng.Intn(r.m)), oneOf(r.rng, "destroy", "destroy", "pause", "restart")
		if owner := r.hosts[int(l.crowds[2].table.Load()[l.rolls[0].slot])/r.perHost]; r.rng.Intn(2) == 0 && !slices.Contains(hosts, owner) {
			hosts[0] = owner
		}
		for range 1 + r.rng.Intn(rollCount) {
			<-isAnswered
		}
		if how == "destroy" {
			r.destroySome(hosts, 0)
			sleep(8)
		} else {
			each(hosts, func(host *machine) { r.keepAway(host, how, 8) })
		}
		scripts.Wait()
	}
	isOver.Store(true)
	group.Wait()
}
