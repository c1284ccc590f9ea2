package main

// Episodes in which one planned operation falls amid another.

import (
	"math/rand"
	"sync/atomic"
)

// amid plays an episode while something else is done over and over.
func amid(other func(*run, *rand.Rand), episode func(*run)) func(*run) {
	return func(r *run) {
		var isOver atomic.Bool
		rng := rand.New(rand.NewSource(r.rng.Int63()))
		together(func() {
			defer isOver.Store(true)
			episode(r)
		}, func() {
			for !isOver.Load() {
				other(r, rng)
			}
		})
	}
}

// amidReshapes keeps a change of the code or the stripes under way throughout an episode, and then follows it to its end.
func amidReshapes(episode func(*run)) func(*run) {
	return func(r *run) {
		r.prepareReshapes()
		r.setRepairRate(8 * MiB)
		amid(func(r *run, rng *rand.Rand) {
			r.startReshape(r.drawShape(rng))
			sleep(oneOf(rng, 2.0, 6))
		}, episode)(r)
		if goal := r.drawShape(r.rng); r.settle(false) && r.startReshape(goal) {
			r.finishReshape(goal)
		}
	}
}

// controlOutages leave no controller for one of these numbers of seconds, so that planned work is broken off at every step.
func controlOutages(lengths ...float64) func(*run, *rand.Rand) {
	return func(r *run, rng *rand.Rand) {
		sleep(1 + 4*rng.Float64())
		r.hitControl(r.controllers, oneOf(rng, "kill", "pause"), oneOf(rng, lengths...))
	}
}
