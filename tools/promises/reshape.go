package main

// Episodes in which the code or the number of stripes changes.

import (
	"fmt"
	"math/rand"
	"time"
)

// reshapes keeps a change under way while rounds of these faults are played. Every code has the layout's m, so the
// count of destroyed machines holds throughout. Some changes are finished, and others are overtaken by the next.
func reshapes(kinds ...string) func(*run) {
	return func(r *run) {
		r.prepareReshapes()
		for end := now() + faultTime; now() < end && !r.isStuck; {
			goal := r.drawShape(r.rng)
			r.setRepairRate(oneOf(r.rng, 2*MiB, 8*MiB, GiB))
			if !r.startReshape(goal) {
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

// prepareReshapes keeps hosts for the widest code.
func (r *run) prepareReshapes() {
	r.rec.tested("P82")
	r.k = r.layout.hosts - 2*r.m
}

// drawShape gives the command that asks for some code, or some number of stripes.
func (r *run) drawShape(rng *rand.Rand) []string {
	narrowest, widest := r.m+1, r.k
	k := narrowest + rng.Intn(widest-narrowest+1)
	if rng.Intn(3) == 0 {
		return []string{"set", "stripes", fmt.Sprint(oneOf(rng, 40, 100, 300, 600))}
	}
	// Memory is allowed for the narrowest code that any stripe may have had.
	r.rec.locked(func() { r.rec.K = min(r.rec.K, k) })
	return []string{"set", "code", fmt.Sprint(k, "+", r.m)}
}

func (r *run) startReshape(goal []string) bool {
	r.begin(harmless, fmt.Sprint(goal))()
	r.load.reshapedUntil.Store(forever)
	_, ok := r.operate(10*time.Second, append(goal, "--no-wait")...)
	if !ok {
		r.rec.note("changes of the code or the stripes that were refused", 1)
	}
	return ok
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
