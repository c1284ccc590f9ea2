package main

// An episode in which a second cluster follows the backup, and takes over after a power cut.

import (
	"fmt"
	"math/rand"
	"os"
	"strings"
	"time"
)

// startStandby forms the second cluster. Its nodes are the last of the record's.
func (r *run) startStandby() {
	controller, nodes := r.standby[0], r.standby[1:]
	controller.words = []string{r.binary, "controller", "--insecure", "--listen", controller.ip + ":6999", "--dir", controller.dir,
		"--code", fmt.Sprint(r.k, "+", r.m), "--stripes", fmt.Sprint(r.options.stripes)}
	for _, m := range nodes {
		m.words = []string{r.binary, "node", "--insecure", "--listen", m.ip + ":7000", "--peer-listen", m.ip + ":7100",
			"--state-dir", m.dir, "--host", m.name, "--controller", controller.ip + ":6999"}
		r.rec.Nodes = append(r.rec.Nodes, m.ip+":7000")
	}
	each(r.standby, r.start)
	out, ok := r.insistAtStandby("init", "--nodes", fmt.Sprint(len(nodes)))
	must(ok, "the standby did not form: %s", out)
}

// insistAtStandby runs a command again until it succeeds, as the documents say.
func (r *run) insistAtStandby(words ...string) (out string, ok bool) {
	for deadline := now() + 60*second; ; sleep(0.5) {
		if out, ok = r.operateAt(r.standby[:1], time.Minute, words...); ok || now() > deadline {
			return out, ok
		}
	}
}

// hitStandby restarts a node of the standby. Only the first m ever lose their directories.
func hitStandby(r *run, rng *rand.Rand) {
	sleep(3 * rng.Float64())
	index := rng.Intn(len(r.standby) - 1)
	m, isWiped := r.standby[1+index], index < r.m
	defer r.begin(harmless, fmt.Sprintf("restart %s, empty: %v", m.name, isWiped))()
	if m.kill(); isWiped {
		os.RemoveAll(m.dir)
	}
	sleep(oneOf(rng, 0, 1.0))
	r.start(m)
}

func (r *run) promoteStandby() {
	r.rec.tested("P105")
	out, ok := r.operate(90*time.Second, "backup")
	must(ok, "the backup did not catch up: %s", out)
	if out, ok := r.insistAtStandby("restore", "--from", backupDir, "--follow"); !ok {
		r.rec.breach("P105", "the standby did not begin to follow", "%.600s", out)
		return
	}
	if amid(hitStandby, (*run).cutPowerAmidWaits)(r); r.unpowered == nil {
		return
	}
	r.load.stop()
	c, node := r.load.newClient(r.load.crowds[2], 4*time.Second), int16(len(r.rec.Nodes)-1)
	defer c.finish()
	for _, k := range r.load.receipts[:50] {
		if replies, _ := c.send(node, command{"GET", k.name}); !isFailure(replies[0]) {
			r.rec.breach("P105", "a standby served a key before its promotion", "%s", k.name)
		}
	}
	words, rng := strings.Fields(oneOf(r.rng, "restore --promote", "restore --promote --force")), rand.New(rand.NewSource(r.rng.Int63()))
	together(func() { hitStandby(r, rng) }, func() { out, ok = r.insistAtStandby(words...) })
	if !ok {
		r.rec.breach("P105", "the promotion failed", "%.600s", out)
		return
	}
	go c.load.newClient(c.crowd, time.Second).follow(second/5, func(*rand.Rand) int16 { return node })
	sleep(1)
	r.load.readBack(r.load.keys, restored, "P105")
}

func isFailure(r reply) bool {
	_, failed := r.(failure)
	return failed
}
