package main

// Episodes in which the code or the number of stripes changes.

import (
	"fmt"
	"time"
)

// reshapes keeps a change under way while rounds of these faults are played. Every code has the layout's m, so the
// count of destroyed machines holds throughout. Some changes are finished, and others are overtaken by the next.
func reshapes(kinds ...string) func(*run) {
	return func(r *run) {
		r.rec.tested("P82")
		narrowest, widest := r.m+1, r.layout.hosts-2*r.m
		// Hosts are kept for the widest code, and memory is allowed for the narrowest.
		r.k = widest
		r.rec.locked(func() { r.rec.K = narrowest })
		for end := now() + faultTime; now() < end && !r.isStuck; {
			goal := []string{"set", "code", fmt.Sprint(narrowest+r.rng.Intn(widest-narrowest+1), "+", r.m)}
			if r.rng.Intn(3) == 0 {
				goal = []string{"set", "stripes", fmt.Sprint(oneOf(r.rng, 40, 100, 300, 600))}
			}
			r.setRepairRate(oneOf(r.rng, 2*MiB, 8*MiB, GiB))
			r.begin(harmless, fmt.Sprint(goal))()
			r.load.reshapedUntil.Store(forever)
			if _, ok := r.operate(10*time.Second, append(goal, "--no-wait")...); !ok {
				r.rec.note("changes of the code or the stripes that were refused", 1)
				sleep(1)
				continue
			}
			sleep(r.rng.Float64())
			r.round(kinds, 1+r.rng.Intn(3))
			if r.settle(false) && (now() >= end || r.rng.Intn(2) == 0) {
				r.finishReshape(goal)
			}
		}
	}
}

func (r *run) finishReshape(goal []string) {
	r.setRepairRate(GiB)
	if out, ok := r.operate(2*time.Minute, goal...); ok {
		r.load.reshapedUntil.Store(now())
		r.rec.note("changes of the code or the stripes that were followed to their end", 1)
	} else {
		r.operate(8*time.Second, "status", "--all")
		r.rec.breach("P82", "a change of the code or the stripes did not end, with no fault", "%v: %.400s", goal, out)
	}
}
