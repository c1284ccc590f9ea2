package main

// An episode in which the keys begin in a Valkey, move in while clients use them, and may go back. A key has one
// history across both sides, so a lost write, or two sides that serve at once, shows as a wrong answer.

import (
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const sourceAddress = operatorIP + ":6379"

// startSource starts a Valkey, which becomes the last of the record's nodes.
func (c *cluster) startSource() {
	settings := fmt.Sprintf("bind %s\nprotected-mode no\nsave \"\"\ndir %s\nlogfile %s/source.log\nrepl-backlog-size 64mb\nrepl-diskless-sync-delay 0\n", operatorIP, scratch, c.logs)
	err := os.WriteFile(scratch+"/source.conf", []byte(settings), 0o600)
	must(err == nil, "%v", err)
	servers, _ := filepath.Glob(besideTheCheck("clients/valkey") + "/*/_binaries/*/valkey-server")
	must(len(servers) > 0, "Valkey's server is not installed")
	err = exec.Command(servers[0], scratch+"/source.conf").Start()
	must(err == nil, "%v", err)
	c.rec.Nodes = append(c.rec.Nodes, sourceAddress)
}

// workOnEitherSide picks a side at random for each request, so that the closed one is tried all the time.
// Until an import has closed it, though, Stripewell is just another cluster.
func (c *client) workOnEitherSide(source int16, isImporting *atomic.Bool) {
	for ; !c.stopped.Load(); sleep(0.02 * c.rng.Float64()) {
		k, node := c.pick(c.rng), source
		if isImporting.Load() && c.rng.Intn(2) == 0 {
			node = c.owner(k.slot)
		}
		c.run(node, c.anyStep(k))
	}
}

// isLoading tells whether every owner refuses its keys for an import.
func (c *client) isLoading() bool {
	return !slices.ContainsFunc(c.keys[:500], func(k *key) bool {
		_, op := c.ask(k.name, command{"EXISTS", k.name})
		return op.Note != c.word("LOADING")
	})
}

// switchSides runs a step of the move until it succeeds. Its first tries meet faults, and some are killed.
func (r *run) switchSides(words ...string) bool {
	rng := rand.New(rand.NewSource(r.rng.Int63()))
	out, ok := "", false
	defer r.begin(harmless, words[0])()
	together(func() { r.round([]string{"destroy", "restart", "pause", "cut", "control"}, r.rng.Intn(3)) }, func() {
		sleep(rng.Float64())
		for try := 0; try < 3 && !ok; try++ {
			out, ok = r.operate(time.Duration(oneOf(rng, 50+rng.Intn(1500), 20_000))*time.Millisecond, words...)
		}
	})
	r.settle(false)
	for deadline := now() + 60*second; !ok && now() < deadline; sleep(0.5) {
		out, ok = r.operate(time.Minute, words...)
	}
	if !ok {
		r.operate(8*time.Second, "status")
		r.rec.breach("P76", "a step of the move kept failing, with no fault", "%v: %.600s", words, out)
	}
	return ok
}

// moveIn fills the source and starts the clients itself, since the cluster must begin empty.
func (r *run) moveIn() {
	r.rec.tested("P76")
	source := int16(len(r.rec.Nodes) - 1)
	c := r.load.newClient(r.load.crowds[2], 5*time.Second)
	defer c.finish()
	for deadline := now() + 10*second; c.conns[source] == nil; sleep(0.05) {
		must(now() < deadline, "the source did not start")
		c.send(source, command{"PING"})
	}
	for _, k := range r.load.keys {
		if k.kind != counterKey && k.kind != bankKey {
			must(c.run(source, c.fillStep(k))[0].Out == done, "the source could not be filled")
		}
	}
	var isImporting atomic.Bool
	for i := range workers {
		r.load.spawn(&r.load.running, i%2, 4*time.Second, func(c *client) { c.workOnEitherSide(source, &isImporting) })
	}
	// The command is killed a little later each time, until it has closed the cluster.
	// A command that succeeds has said so, and clients take its word.
	for try, ok := 1, false; !ok && !c.isLoading(); try++ {
		must(try < 20, "the import did not begin")
		_, ok = r.operate(time.Duration(try)*time.Second/2, "import", "--from", sourceAddress)
	}
	isImporting.Store(true)
	if !r.switchSides("import", "--from", sourceAddress) || !r.switchSides("cut-over") {
		r.load.stop()
		return
	}
	r.round([]string{"destroy", "restart", "pause"}, 2)
	if r.settle(false); r.rng.Intn(3) == 0 {
		r.switchSides("import", "--finish")
		return
	}
	isBack := r.switchSides("go-back")
	sleep(1)
	r.load.stop()
	c.phase = final
	for _, k := range r.load.keys {
		if isBack && c.run(source, c.readAll(k))[0].Out != done {
			r.rec.breach("P76", "the source refuses a key after go-back", "%s", k.name)
			return
		}
	}
}
