package main

// An episode in which nodes get more than they can serve.

import (
	"sync"
	"time"
)

// About a millisecond of work, so that a few clients can outrun a node.
const slowIncrementScript = `
for i = 1, 100000 do end
return redis.call('INCR', KEYS[1])`

// How long after a surge its backlog may still be refused.
const surgeGrace = 5 * second

// surge sends a node pipelines of slow increments and ordinary requests from many connections, of which some
// time out and close.
func (r *run) surge(node int16, length int64) {
	var group sync.WaitGroup
	start := now()
	for i := range 48 {
		timeout := [...]time.Duration{300 * time.Millisecond, 10 * time.Second, 10 * time.Second}[i%3]
		r.load.spawn(&group, 0, timeout, func(c *client) {
			for ; now() < start+length; sleep(0.1) {
				steps := c.stepsAt(node, c.crowd.table.Load(), 20, (*client).anyStep)
				for _, k := range c.keys {
					if k.kind == counterKey && c.owner(k.slot) == node {
						slow := step{command{"EVAL", slowIncrementScript, "1", k.name}, c.noteIncrement(k)}
						steps = append(steps, slow, slow)
					}
				}
				if len(steps) > 0 {
					c.run(node, shuffled(c.rng, steps)...)
				}
			}
		})
	}
	group.Wait()
	r.rec.locked(func() { r.rec.Surges = append(r.rec.Surges, Span{start, now()}) })
}

// overload plays faults amid a surge. The overloaded host counts as out, since it may refuse reads.
func (r *run) overload() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		host := r.someHosts(1)[0]
		together(func() {
			defer r.begin(away, "overloaded", host)()
			r.surge(int16(host.index*r.perHost), 8*second)
		}, func() {
			sleep(4)
			r.round([]string{"destroy", "restart", "pause"}, r.rng.Intn(3))
		})
	}
	sleep(seconds(surgeGrace) + 2)
}

// judgeSurges holds refusals to the time of an overload. That a refused write is never seen is judged with its key.
func (r *Record) judgeSurges() (breaches []Breach) {
	if len(r.Surges) == 0 {
		return nil
	}
	last := r.Surges[len(r.Surges)-1]
	calmFrom := max(last.End+surgeGrace, troubleAround(r.Faults, last).End)
	for _, op := range r.Ops {
		if r.Words[op.Note] != "OVERLOADED" {
			continue
		}
		r.Tested["P78"]++
		r.Notes["operations that got OVERLOADED in a surge"]++
		if op.Call > calmFrom {
			breaches = append(breaches, Breach{"P78", "a request was refused long after the overload", r.describe(op), op.Call, op.Cell})
		}
	}
	return breaches
}
