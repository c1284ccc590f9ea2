package main

// Clients whose pipelines read and write one key by turns. A key's history cannot show their order, since all the
// requests of a pipeline overlap in time.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// outOfTurn finds the first reply that is not what the earlier ones imply, or gives -1. A diary has `count` entries
// before the pipeline. After a write of unknown fate nothing is implied, and the count is given as -1.
func outOfTurn(k *key, count int64, commands []command, replies []reply, outcomes []Outcome) (at int, after int64) {
	for i, words := range commands {
		isWrite := words[0] == "APPEND"
		if isWrite && outcomes[i] == unknown {
			return -1, -1
		} else if outcomes[i] != done {
			continue
		} else if isWrite {
			count++
		}
		if seen, isSound := entries(k, replies[i]); !isSound || seen != count {
			return i, -1
		}
	}
	return -1, count
}

// takeTurns uses one new diary, with this hash tag if any, until it is long, or its length is in doubt.
func (c *client) takeTurns(tag string, nodeFor func(*key) int16, isOver *atomic.Bool) {
	k := &key{name: fmt.Sprint(tag, "log:", c.ids.Add(1))}
	k.slot = slotOf(k.name)
	for count := int64(0); 0 <= count && count < 150 && !isOver.Load(); sleep(0.05 * c.rng.Float64()) {
		node := nodeFor(k)
		if node < 0 {
			return
		}
		var commands []command
		for range oneOf(c.rng, 2, 6, 40) {
			commands = append(commands, oneOf(c.rng, command{"GET", k.name}, command{"APPEND", k.name, diaryEntry(k)}))
		}
		call, before := now(), count
		replies, times := c.send(node, commands...)
		outcomes, story := make([]Outcome, len(commands)), ""
		for i, words := range commands {
			op := c.outcome(node, words[0], replies[i], call, times[i])
			seen, _ := entries(k, replies[i])
			text, _ := replies[i].(failure)
			outcomes[i], story = op.Out, story+fmt.Sprintf(", %s %d%.12s", words[0], seen, text)
			if op.Note == c.word("OVERLOADED") {
				c.rec.note("requests by turns that got OVERLOADED", 1)
			}
		}
		c.rec.tested("P44")
		var at int
		if at, count = outOfTurn(k, count, commands, replies, outcomes); at >= 0 {
			c.rec.breach("P44", "a pipeline's requests for one key did not run once and in order", "%s at %s from %.4f s, reply %d. It had %d entries%s",
				k.name, c.rec.Nodes[node], seconds(call), at, before, story)
		}
	}
}

// withTurns plays an episode beside such clients. They use the gateway if there is one, and favour hosts in trouble.
func withTurns(episode func(*run)) func(*run) {
	return func(r *run) {
		var group sync.WaitGroup
		var isOver atomic.Bool
		for i := range 12 {
			r.load.spawn(&group, 0, 20*time.Second, func(c *client) {
				for !isOver.Load() {
					c.takeTurns("", func(k *key) int16 {
						node := c.owner(k.slot)
						if i%2 == 0 && r.hosts[int(node)/r.perHost].faults.Load() == 0 {
							sleep(0.003)
							return -1
						} else if r.gateway != nil {
							return r.gatewayNode()
						}
						return node
					}, &isOver)
				}
			})
		}
		episode(r)
		isOver.Store(true)
		group.Wait()
	}
}
