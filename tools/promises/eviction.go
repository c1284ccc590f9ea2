package main

// A cache that is evicted from full nodes, beside the check's other keys, of which none may go.

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const cachePrefix, cachedPages = "page:", 3000

func (l *load) addPages() {
	for i := range cachedPages {
		k := l.addKey(fmt.Sprint(cachePrefix, i), fickleString, 1, noise)
		k.expires = i%4 != 0
		l.pages = append(l.pages, k)
	}
}

// cachePage writes a page. If the policy covers it, that value may then be removed once, at any time.
func (c *client) cachePage(k *key, policy string) step {
	s, _ := c.set(k, map[bool][]string{true: {"EX", "3600"}}[k.expires]...)
	return step{s.command, func(r reply, op Op) {
		if s.note(r, op); op.Out != refused && (k.expires || strings.HasPrefix(policy, "allkeys")) {
			op.Out, op.Command = unknown, c.word("eviction")
			c.add(op, k.cell, mayRemove, 0)
		}
	}}
}

// pressOnCache writes new pages that have no record.
func (c *client) pressOnCache() {
	for range 20 {
		name := fmt.Sprint(cachePrefix, "filler", c.ids.Add(1))
		if _, op := c.ask(name, command{"SET", name, noisePool[c.rng.Intn(1<<20):][:32<<10], "EX", "7200"}); op.Note == c.word("OOM") {
			c.rec.note("writes of a cache that got OOM", 1)
		}
	}
	sleep(0.02)
}

func (c *client) countEvictions() (count int) {
	for _, node := range c.cluster.startedNodes() {
		replies, _ := c.send(node, command{"INFO", "stats"})
		_, rest, _ := strings.Cut(fmt.Sprint(replies[0]), "evicted_keys:")
		evicted := 0
		fmt.Sscan(rest, &evicted)
		count += evicted
	}
	return count
}

// withEviction plays an episode once the nodes are full of a cache, and keeps them so.
func withEviction(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P95")
		l, policy := r.load, oneOf(r.rng, "volatile-lru", "volatile-ttl", "volatile-random", "allkeys-lru", "allkeys-random")
		for _, setting := range [][2]string{{"maxmemory-prefixes", cachePrefix}, {"maxmemory-policy", policy}} {
			out, ok := r.operate(10*time.Second, "set", setting[0], setting[1])
			must(ok, "%s", out)
		}
		r.begin(harmless, policy)()
		// Only --memory bounds a full node.
		r.ballastBytes.Add(r.rec.NodeLimit * int64(len(r.hosts)))
		var group sync.WaitGroup
		var isOver atomic.Bool
		for i := range 12 {
			l.spawn(&group, 2, 4*time.Second, func(c *client) {
				for !isOver.Load() {
					if k := oneOf(c.rng, l.pages...); i < 6 {
						c.pressOnCache()
					} else {
						c.run(c.owner(k.slot), oneOf(c.rng, c.cachePage(k, policy), c.readAll(k), c.readAll(k), c.readAll(k)))
						sleep(0.004)
					}
				}
			})
		}
		counter := l.newClient(l.crowds[2], time.Second)
		for deadline := now() + 120*second; counter.countEvictions() < 3000; sleep(1) {
			must(now() < deadline, "hardly any key was evicted")
		}
		episode(r)
		r.rec.note("keys that nodes say they have evicted", counter.countEvictions())
		counter.finish()
		isOver.Store(true)
		group.Wait()
	}
}
