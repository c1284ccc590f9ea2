package main

// The commands that cover the whole cluster: CLUSTERSCAN and `stripewell flush`.

import (
	"math/rand"
	"slices"
	"strings"
	"time"
)

const flushCommand = "stripewell flush"

func (c *client) keepScanningTheCluster() {
	for !c.stopped.Load() && !c.isFlushed.Load() && c.scanCluster() {
		time.Sleep(300 * time.Millisecond)
	}
}

// scanCluster follows one cursor to its end, and sends it again after any error. Whatever moves or fails
// meanwhile, each lasting key must come exactly once. It returns false if another scan would be of no use.
func (c *client) scanCluster() bool {
	start, found := now(), map[string]int{}
	for cursor, isWhole := "0", false; !isWhole; time.Sleep(10 * time.Millisecond) {
		if c.stopped.Load() {
			return false
		}
		node, call := c.owner(slotOf(cursor)), now()
		replies, times := c.send(node, command{"CLUSTERSCAN", cursor, "MATCH", "ship:*", "COUNT", oneOf(c.rng, "100", "1000")})
		text, _ := replies[0].(failure)
		if start < c.reshapedUntil.Load() && strings.HasPrefix(string(text), "ERR Invalid cursor: the stripes have changed") {
			c.rec.note("rounds of CLUSTERSCAN that a reshape ended with an error", 1)
			return true
		}
		page, ok := as[[]reply](c, replies[0], c.outcome(node, "CLUSTERSCAN", replies[0], call, times[0]))
		if strings.HasPrefix(string(text), "ERR unknown command") {
			return false
		}
		if !ok {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		for _, name := range page[1].([]reply) {
			found[name.(string)]++
		}
		cursor = page[0].(string)
		isWhole = cursor == "0"
	}
	if c.isFlushed.Load() {
		return false
	}
	c.rec.tested("P61")
	c.rec.note("whole rounds of CLUSTERSCAN", 1)
	for name, times := range found {
		if c.lasting[name] == nil {
			c.rec.breach("P61", "CLUSTERSCAN gave a key that nobody wrote", "%.80q", name)
		} else if times > 1 {
			c.rec.breach("P61", "CLUSTERSCAN gave a key twice", "%s, in a scan from %.2f s", name, seconds(start))
		}
	}
	for name := range c.lasting {
		if found[name] == 0 {
			c.rec.breach("P61", "CLUSTERSCAN missed a key", "%s, in a scan from %.2f s", name, seconds(start))
		}
	}
	return true
}

// flushCluster runs `stripewell flush` until it succeeds, or says that it has changed nothing.
// A run that succeeds removes every key. One that fails may remove any, until a later run has succeeded.
func (r *run) flushCluster(*rand.Rand) {
	r.load.isFlushed.Store(true)
	// A flush closes the slots on purpose, so their keys may be out meanwhile.
	defer r.begin(noControl, flushCommand)()
	record := func(call int64, isComplete bool) {
		op := Op{Call: call, Ret: now(), Command: r.rec.word(flushCommand)}
		r.rec.locked(func() { r.rec.Flushes = append(r.rec.Flushes, Flush{op, slices.Repeat([]bool{isComplete}, slotCount)}) })
	}
	for first, isBegun := now(), false; ; isBegun = true {
		call := now()
		out, ok := r.operate(time.Minute, "flush", "--yes")
		if !ok && !isBegun && strings.Contains(strings.ToLower(out), "nothing was changed") {
			return
		}
		if !ok && now() < first+90*second {
			sleep(0.3)
			continue
		}
		if isBegun {
			record(first, false)
		}
		if r.rec.tested("P62"); ok {
			record(call, true)
		} else {
			r.rec.breach("P62", "a flush that had begun could not be finished", "%.400s", out)
		}
		return
	}
}
