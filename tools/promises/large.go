package main

// Values that take many turns to write. A kill in the middle must leave the old value or the new.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	largeKeys    = 6 // Of each type.
	largeMembers = 30_000
	// The most that they all take. A sorted set has a template beside it.
	largeBytes = largeKeys * (maxVastBytes + 2*largeMembers*16)
)

// Every score of a large sorted set is the id of the write that made it.
const largeSetScript = `
local first, last = redis.call('ZRANGE', KEYS[1], 0, 0, 'WITHSCORES'), redis.call('ZRANGE', KEYS[1], -1, -1, 'WITHSCORES')
local count = redis.call('ZCARD', KEYS[1])
if count == 0 or (count == tonumber(ARGV[1]) and first[2] == last[2]) then return first[2] end
return 'torn: ' .. count .. ' members from ' .. first[2] .. ' to ' .. last[2]`

func template(k *key) string { return k.name + ":template" }

func (c *client) fillTemplate(k *key) {
	for first := int32(0); first < largeMembers; first += 500 {
		words := command{"ZADD", template(k)}
		for i := range int32(500) {
			words = append(words, "1", field(first+i))
		}
		c.insist(k.name, words)
	}
}

func (c *client) readLarge(k *key) step {
	if k.style == vast {
		return c.readAll(k)
	}
	return step{command{"EVAL_RO", largeSetScript, "1", k.name, fmt.Sprint(largeMembers)}, c.noteRead(k, k.cell)}
}

func (c *client) largeStep(k *key) step {
	switch dice := c.rng.Intn(10); {
	case dice < 5:
		return c.readLarge(k)
	case dice == 5 && k.style == vast:
		return c.del(k)
	case dice == 5:
		return step{command{"ZREMRANGEBYSCORE", k.name, "0", "+inf"}, c.noteRemoval(k.cell, 1)}
	case k.style == vast:
		s, _ := c.set(k)
		return s
	}
	id := c.ids.Add(1)
	return step{command{"ZUNIONSTORE", k.name, "1", template(k), "WEIGHTS", fmt.Sprint(id)}, func(_ reply, op Op) { c.add(op, k.cell, write, id) }}
}

func (l *load) addLargeKeys() {
	for i := range 2 * largeKeys {
		k := &key{name: fmt.Sprintf("{barge%d}", i), cell: int32(len(l.rec.Cells)), width: 1, kind: fickleString, style: [...]style{vast, score}[i%2]}
		k.slot = slotOf(k.name)
		l.rec.Cells = append(l.rec.Cells, Cell{Key: k.name, Slot: k.slot})
		l.largeKeys = append(l.largeKeys, k)
	}
}

// withLargeValues plays an episode while two clients write and read each large key.
func withLargeValues(episode func(*run)) func(*run) {
	return func(r *run) {
		var group sync.WaitGroup
		var isOver atomic.Bool
		r.ballastBytes.Add(largeBytes)
		for _, k := range r.load.largeKeys {
			if k.style == score {
				r.load.spawn(&group, 2, 5*time.Second, func(c *client) { c.fillTemplate(k) })
			}
		}
		group.Wait()
		for i := range 2 * len(r.load.largeKeys) {
			k := r.load.largeKeys[i/2]
			r.load.spawn(&group, i%2, 10*time.Second, func(c *client) {
				for ; !isOver.Load(); sleep(0.2 * c.rng.Float64()) {
					s := c.largeStep(k)
					if c.run(c.owner(k.slot), s)[0].Out == done {
						r.rec.tested("P83")
						r.rec.note("answers to "+s.command[0]+" of a large value", 1)
					}
				}
			})
		}
		episode(r)
		isOver.Store(true)
		r.settle(false)
		group.Wait()
		if left, err := r.load.sweep(r.load.largeKeys, final, 15*second, (*client).readLarge); len(left) > 0 {
			r.rec.breach("P1", "saved keys stay refused", "%s: %s", left[0].name, err)
		}
	}
}
