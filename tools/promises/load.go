package main

import (
	"fmt"
	"math"
	"math/rand"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	workers = 48
	// So that a frozen node holds up only a few of the workers.
	maxWaitingAtNode = 8
	chasers          = 40
	meanValueBytes   = 1076
)

type family struct {
	weight int
	keys   []*key
}

type load struct {
	rec          *Record
	cluster      *cluster
	families     []family
	keys         []*key
	largeKeys    []*key // Not among the others, since only their own clients use them.
	lasting      map[string]*key
	rolls, pages []*key
	lateHost     atomic.Pointer[machine] // One whose packets to its peers are being delayed.
	stages       []*stage
	fanCrowds    []*crowd
	// The first crowd refreshes its map often, the second hardly unless it is told MOVED, and the third,
	// which measures and reads back, is never cut off by itself.
	crowds            [3]*crowd
	waiting           []atomic.Int32
	toChase           chan *key
	ids               atomic.Uint64
	clients, requests atomic.Int64
	reshapedUntil     atomic.Int64 // Forever, while a change of the code or the stripes may be under way.
	isFlushed         atomic.Bool
	stopped, closed   atomic.Bool
	running           sync.WaitGroup
}

func newLoad(cl *cluster, lastingKeys int, willFlush, isNoise, hasInventories bool) *load {
	l := &load{rec: cl.rec, cluster: cl, lasting: map[string]*key{}, waiting: make([]atomic.Int32, len(cl.rec.Nodes)), toChase: make(chan *key)}
	add := func(weight, count int, name string, kind keyType, width int32, s style) {
		f := family{weight: weight}
		for i := range count {
			k := &key{name: fmt.Sprintf(name, i), cell: int32(len(l.rec.Cells)), width: width, kind: kind, style: s, expires: i%3 == 2}
			if k.slot = slotOf(k.name); s == noise && i%3 == 1 && !isNoise {
				k.style = json_
			}
			l.addCells(k)
			if f.keys = append(f.keys, k); kind == lastingString && !isNoise {
				l.lasting[k.name] = k
			}
		}
		l.families, l.keys = append(l.families, f), append(l.keys, f.keys...)
	}
	add(36, lastingKeys, "ship:%d", lastingString, 1, noise)
	add(22, 1500, "berth:%d", fickleString, 1, noise)
	add(9, 200, "crate:%d", hashKey, 8, short)
	add(5, 16, "hold:%d", hashKey, 300, short)
	add(3, 80, "crew:%d", setKey, 10, score)
	add(2, 8, "guild:%d", setKey, 300, score)
	add(3, 80, "race:%d", sortedSetKey, 10, score)
	add(2, 8, "ladder:%d", sortedSetKey, 300, score)
	if !willFlush {
		add(8, 200, "tally:%d", counterKey, 1, score)
		add(10, 60, "{bank%d}", bankKey, 1, noise)
	}
	if hasInventories {
		add(36, 3000, "pack:%d", inventoryKey, inventoryFields, item)
		add(36, 40, "pouch:%d", inventoryKey, inventoryFields, item)
		add(10, 1000, "diary:%d", diaryKey, 1, item)
	}
	l.crowds = [3]*crowd{l.newCrowd(clientIP(0), second/3, cl.anyNode), l.newCrowd(clientIP(1), 4*second, cl.anyNode), l.newCrowd(clientIP(2), second/5, cl.soundNode)}
	return l
}

// addKey makes a key that is filled and read back with the others, but that only its own clients use.
func (l *load) addKey(name string, kind keyType, width int32, s style) *key {
	k := &key{name: name, cell: int32(len(l.rec.Cells)), width: width, slot: slotOf(name), kind: kind, style: s}
	l.addCells(k)
	l.keys = append(l.keys, k)
	return k
}

func (l *load) addCells(k *key) {
	for j := range k.width {
		cell := Cell{Key: k.name, Slot: k.slot, Type: map[keyType]CellType{setKey: presence, counterKey: counter, bankKey: bank, diaryKey: counter}[k.kind]}
		if k.kind == inventoryKey && isCounterField(j) {
			cell.Type = counter
		}
		if k.width > 1 {
			cell.Field = field(j)
		}
		l.rec.Cells = append(l.rec.Cells, cell)
	}
}

// newCrowd refreshes its map at this interval, at a node that `pick` gives.
func (l *load) newCrowd(ip string, interval int64, pick func(*rand.Rand) int16) *crowd {
	c := l.newClient(&crowd{ip: ip}, 500*time.Millisecond)
	for try := 0; c.crowd.table.Load() == nil; try++ {
		must(try < 100, "no node gives a map of the slots")
		c.refresh(l.cluster.anyNode(c.rng))
		time.Sleep(20 * time.Millisecond)
	}
	go c.follow(interval, pick)
	return c.crowd
}

// pick is skewed: a key's chance falls as one over its rank, but a fifth of the picks are even.
func (l *load) pick(rng *rand.Rand) *key {
	for {
		if f := l.families[rng.Intn(len(l.families))]; rng.Intn(36) < f.weight {
			if rng.Intn(5) == 0 {
				return f.keys[rng.Intn(len(f.keys))]
			}
			return f.keys[int(math.Pow(float64(len(f.keys)+1), rng.Float64()))-1]
		}
	}
}

func (l *load) spawn(group *sync.WaitGroup, crowd int, timeout time.Duration, body func(*client)) {
	c := l.newClient(l.crowds[crowd], timeout)
	group.Add(1)
	go func() {
		defer group.Done()
		defer c.finish()
		body(c)
	}()
}

func (l *load) start(pause time.Duration, depth int) {
	for i := range workers {
		timeout := [...]time.Duration{400 * time.Millisecond, 2 * time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second, 20 * time.Second}[i/2%6]
		l.spawn(&l.running, i%2, timeout, func(c *client) {
			for !l.stopped.Load() {
				c.work(depth)
				time.Sleep(time.Duration(c.rng.Int63n(2*int64(pause) + 1)))
			}
		})
	}
	for range chasers {
		l.spawn(&l.running, 2, time.Second, (*client).chase)
	}
	for node := range int16(len(l.cluster.hosts) * l.cluster.perHost) {
		l.spawn(&l.running, 1, 20*time.Second, func(c *client) { c.track(node, c.pick) })
		l.spawn(&l.running, 1, 700*time.Millisecond, func(c *client) { c.keepWatch(node) })
	}
	if len(l.lasting) > 0 {
		l.spawn(&l.running, 0, 4*time.Second, (*client).keepScanning)
		l.spawn(&l.running, 0, 2*time.Second, (*client).keepScanningTheCluster)
	}
}

func (l *load) stop() {
	l.stopped.Store(true)
	l.running.Wait()
}

// work sends one request, or one pipeline. Some go on purpose to a former owner, or to any node.
func (c *client) work(depth int) {
	k := c.pick(c.rng)
	node := c.owner(k.slot)
	if dice := c.rng.Intn(100); dice < 4 && c.crowd.former.Load()[k.slot] >= 0 {
		node = c.crowd.former.Load()[k.slot]
	} else if dice == 4 {
		node = c.cluster.anyNode(c.rng)
	}
	defer c.waiting[node].Add(-1)
	if c.waiting[node].Add(1) > maxWaitingAtNode {
		return
	}
	if k.kind == bankKey && c.rng.Intn(3) == 0 {
		c.transferByWatch(node, k)
		return
	}
	keys, steps := []*key{k}, []step{c.anyStep(k)}
	if c.rng.Intn(8) == 0 || depth > 100 {
		for size, tries := 2+c.rng.Intn(depth), 0; len(steps) < size && tries < 30*size; tries++ {
			if k := c.pick(c.rng); c.owner(k.slot) == node {
				keys, steps = append(keys, k), append(steps, c.anyStep(k))
			}
		}
	}
	for i, op := range c.run(node, steps...) {
		isRefusedWrite := op.Note == c.word("NOREPLICAS") && !slices.Contains([]string{"GET", "HGET", "HGETALL"}, steps[i].command[0])
		if op.Out != done && op.Note != c.word("MOVED") && op.Note != c.word("OOM") && !isRefusedWrite && !keys[i].isChased.Load() {
			select {
			case c.toChase <- keys[i]:
			default:
			}
		}
	}
}

// chase reads a key that has failed until it answers, to measure how long it is out.
func (c *client) chase() {
	for !c.stopped.Load() {
		select {
		case k := <-c.toChase:
			if k.isChased.Swap(true) {
				continue
			}
			outage := Outage{Key: k.name, Start: now(), Cell: k.cell, Width: k.width}
			for !c.stopped.Load() {
				op := c.run(c.owner(k.slot), c.readAll(k))[0]
				if op.Out == done {
					break
				}
				c.rec.locked(func() { outage.End, outage.Error = op.Call, c.rec.Words[op.Note]+" at "+c.rec.Nodes[op.Node] })
				time.Sleep(100 * time.Millisecond)
			}
			if k.isChased.Store(false); outage.End > outage.Start+second/10 {
				c.rec.locked(func() { c.rec.Outages = append(c.rec.Outages, outage) })
			}
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// stepsAt makes steps for keys that the table gives to a node.
func (c *client) stepsAt(node int16, t *table, count int, stepFor func(*client, *key) step) (steps []step) {
	for tries := 0; len(steps) < count && tries < 40*count; tries++ {
		if k := c.pick(c.rng); t[k.slot] == node && k.width <= 128 {
			steps = append(steps, stepFor(c, k))
		}
	}
	return steps
}

// keepWatch only reads, so that no write holds it up. While its node is in trouble, and for a while
// after, it goes on asking for the keys that the node had before.
func (c *client) keepWatch(node int16) {
	host, t, troubleAt := c.cluster.hosts[int(node)/c.cluster.perHost], c.crowds[2].table.Load(), -forever/2
	for ; !c.stopped.Load(); time.Sleep(25 * time.Millisecond) {
		if host.faults.Load() > 0 {
			troubleAt = now()
		}
		if now() > troubleAt+2*second {
			if t = c.crowds[2].table.Load(); c.conns[node] != nil || !host.hasStarted.Load() {
				continue
			}
			c.send(node, command{"PING"})
		} else if steps := c.stepsAt(node, t, 3, (*client).readAll); len(steps) > 0 {
			c.run(node, steps...)
		}
	}
}

// barrage keeps a host's nodes busy with pipelines for a moment, so that a fault falls amid writes.
func (l *load) barrage(host *machine) {
	t, until := l.crowds[2].table.Load(), now()+second/12
	for i := range 2 * l.cluster.perHost {
		node := int16(host.index*l.cluster.perHost + i/2)
		l.spawn(&l.running, i%2, 4*time.Second, func(c *client) {
			for steps := c.stepsAt(node, t, 30, (*client).anyStep); len(steps) > 0 && now() < until; steps = c.stepsAt(node, t, 30, (*client).anyStep) {
				c.run(node, steps...)
			}
		})
	}
}

// ambush connects to a host that is about to be paused. Its result sends requests for the keys that
// the host had, to be the first thing that it sees when it wakes.
func (l *load) ambush(host *machine) (spring func()) {
	t, isDue := l.crowds[2].table.Load(), make(chan bool)
	for i := range 2 * l.cluster.perHost {
		node := int16(host.index*l.cluster.perHost + i/2)
		l.spawn(&l.running, 1, 4*time.Second, func(c *client) {
			c.send(node, command{"PING"})
			<-isDue
			if steps := c.stepsAt(node, t, 40, [...]func(*client, *key) step{(*client).readAll, (*client).anyStep}[i%2]); len(steps) > 0 {
				c.run(node, steps...)
			}
		})
	}
	return func() { close(isDue) }
}

// track keeps a cache of a node's keys with CLIENT TRACKING.
func (c *client) track(node int16, pick func(*rand.Rand) *key) {
	type entry struct {
		k  *key
		op Op
	}
	for !c.stopped.Load() {
		cache, last := map[string]entry{}, []reply{}
		if c.hangUp(node); !c.cluster.hosts[int(node)/c.cluster.perHost].hasStarted.Load() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if replies, _ := c.send(node, command{"HELLO", "3"}, command{"CLIENT", "TRACKING", "ON"}); replies[1] != "OK" {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		// A push that comes with the reply to a read may be for that key, whose value is then not kept.
		c.conns[node].onPush = func(message push) {
			if names, ok := message[1].([]reply); ok {
				for _, name := range names {
					delete(cache, name.(string))
				}
				last = append(last, names...)
			} else {
				clear(cache)
				last = append(last, nil)
			}
		}
		for ping := now(); !c.stopped.Load() && c.conns[node] != nil; time.Sleep(40 * time.Millisecond) {
			if now() > ping+second/3 {
				ping = now()
				if replies, times := c.send(node, command{"PING"}); replies[0] == "PONG" {
					for _, e := range cache {
						if op := e.op; op.Ret < ping-second {
							op.Call, op.Ret, op.Phase = ping-second, times[0], cached
							c.ops = append(c.ops, op)
						}
						if len(cache) > 40 {
							delete(cache, e.k.name)
						}
					}
					c.rec.tested("P26")
				}
				continue
			}
			// A read at a node in trouble would only hold the PINGs up.
			for try := 0; try < 200 && c.cluster.hosts[int(node)/c.cluster.perHost].faults.Load() == 0; try++ {
				if k := pick(c.rng); k.kind <= fickleString && c.owner(k.slot) == node && cache[k.name].k == nil {
					last = last[:0]
					before := len(c.ops)
					if c.run(node, c.readAll(k))[0].Out == done && len(c.ops) > before && !slices.Contains(last, nil) && !slices.Contains(last, reply(k.name)) {
						cache[k.name] = entry{k, c.ops[before]}
					}
					break
				}
			}
		}
		c.hangUp(node)
	}
}

// claims narrows `stayed` to the slots that a reply to CLUSTER SLOTS gives to the node.
func (c *client) claims(node int16, r reply, stayed []bool) []bool {
	t, isFirst := c.parseTable(r), stayed == nil
	if isFirst {
		stayed = make([]bool, slotCount)
	}
	for slot := range stayed {
		stayed[slot] = (isFirst || stayed[slot]) && t != nil && t[slot] == node
	}
	return stayed
}

func (c *client) keepScanning() {
	for ; !c.stopped.Load() && !c.isFlushed.Load(); time.Sleep(300 * time.Millisecond) {
		c.scan(c.cluster.anyNode(c.rng))
	}
}

func (l *load) scanEveryNode() {
	var group sync.WaitGroup
	for _, node := range l.cluster.startedNodes() {
		l.spawn(&group, 2, 2*time.Second, func(c *client) { c.scan(node) })
	}
	group.Wait()
}

func (c *client) scan(node int16) {
	start, cursor, found := now(), "0", map[string]bool{}
	replies, _ := c.send(node, clusterSlots)
	atFirst := c.claims(node, replies[0], nil)
	stayed, isWhole := slices.Clone(atFirst), false
	for c.conns[node] != nil && !isWhole && !c.stopped.Load() {
		replies, _ := c.send(node, command{"SCAN", cursor, "MATCH", "ship:*", "COUNT", "300"}, clusterSlots)
		page, ok := replies[0].([]reply)
		if !ok {
			break
		}
		cursor, stayed = page[0].(string), c.claims(node, replies[1], stayed)
		for _, name := range page[1].([]reply) {
			if found[name.(string)] = true; c.lasting[name.(string)] == nil {
				c.rec.breach("P28", "SCAN gave a key that nobody wrote", "%.80q at %s", name, c.rec.Nodes[node])
			}
		}
		isWhole = cursor == "0"
		time.Sleep(30 * time.Millisecond)
	}
	if !isWhole || c.isFlushed.Load() {
		return
	}
	c.rec.tested("P28")
	var missed *key
	hasMoved := false
	for name, k := range c.lasting {
		if at := k.savedAt.Load(); at != 0 && at < start && !found[name] && stayed[k.slot] {
			// A front is shown with its slot, but a round of scans finds those keys at the owner.
			if len(c.stages) == 0 || c.trueOwner(k) == node {
				missed = k
			}
		} else if at != 0 && !found[name] && atFirst[k.slot] {
			hasMoved = true
		}
	}
	if missed != nil {
		// A node also claims slots that are out of reach, and then refuses their keys.
		what := "SCAN missed a key"
		if c.run(node, c.readAll(missed))[0].Note == c.word("CLUSTERDOWN") {
			what = "SCAN ended with no error, without the keys of a halted stripe"
		}
		c.rec.breach("P28", what, "%s at %s, in a scan from %.2f s", missed.name, c.rec.Nodes[node], seconds(start))
	} else if hasMoved {
		c.rec.note("scans that missed the keys of a lane that moved (X14)", 1)
	}
}

// flushAll sends FLUSHALL to every node within `spread` seconds, since some clients go from one to
// the next. If all that run or are in the map say OK, a cluster client
// would report success, and so the whole round counts as a removal of every key.
func (l *load) flushAll(spread float64) {
	var group sync.WaitGroup
	var failed atomic.Bool
	l.isFlushed.Store(true)
	t, round := l.crowds[2].table.Load(), Op{Call: now(), Command: l.rec.word("FLUSHALL"), Phase: everywhere}
	for _, node := range l.cluster.startedNodes() {
		l.spawn(&group, 2, 4*time.Second, func(c *client) {
			sleep(spread * c.rng.Float64())
			call := now()
			replies, times := c.send(node, clusterSlots, command{"FLUSHALL"}, clusterSlots)
			op := c.outcome(node, "FLUSHALL", replies[1], call, times[1])
			stayed := c.claims(node, replies[2], c.claims(node, replies[0], nil))
			failed.CompareAndSwap(false, op.Out != done && (replies[1] != unsent || slices.Contains(t[:], node)))
			l.rec.locked(func() { l.rec.Flushes = append(l.rec.Flushes, Flush{op, stayed}) })
		})
	}
	group.Wait()
	if l.rec.tested("P27"); !failed.Load() {
		round.Ret = now()
		l.rec.locked(func() { l.rec.Flushes = append(l.rec.Flushes, Flush{Op: round}) })
	}
}

// sweep takes one step for each key, in pipelines, and tries again until its patience ends.
// It returns the keys that never had an answer, and the last error.
func (l *load) sweep(keys []*key, phase Phase, patience int64, stepFor func(*client, *key) step) ([]*key, string) {
	var mu sync.Mutex
	lastError := ""
	for deadline := int64(0); len(keys) > 0 && (deadline == 0 || now() < deadline); {
		byNode, t := map[int16][]*key{}, l.crowds[2].table.Load()
		for _, k := range keys {
			byNode[max(t[k.slot], 0)] = append(byNode[max(t[k.slot], 0)], k)
		}
		var group sync.WaitGroup
		keys = nil
		for node, share := range byNode {
			l.spawn(&group, 2, 5*time.Second, func(c *client) {
				c.phase = phase
				for failures := 0; len(share) > 0; share = share[min(len(share), 100):] {
					batch, steps := share[:min(len(share), 100)], []step{}
					for _, k := range batch {
						steps = append(steps, stepFor(c, k))
					}
					start, before := now(), failures
					for i, op := range c.run(node, steps...) {
						if op.Out != done {
							mu.Lock()
							l.rec.locked(func() { keys, lastError = append(keys, batch[i]), l.rec.Words[op.Note]+" at "+l.rec.Nodes[node] })
							mu.Unlock()
							if now() > start+second {
								failures = before + 1
							}
						}
					}
					if failures >= 3 {
						mu.Lock()
						keys, share = append(keys, share[len(batch):]...), batch
						mu.Unlock()
					}
				}
			})
		}
		if group.Wait(); deadline == 0 {
			deadline = now() + patience
		}
		if len(keys) > 0 {
			rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			time.Sleep(400 * time.Millisecond)
		}
	}
	return keys, lastError
}

func (l *load) fill(keys []*key, patience int64) ([]*key, string) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(k *key) bool { return k.kind == counterKey || k.kind == bankKey || k.kind == diaryKey })
	return l.sweep(keys, live, patience, (*client).fillStep)
}

func (c *client) fillStep(k *key) step {
	if k.kind == inventoryKey {
		return c.putItems(k, 0, k.width)
	} else if k.width > 1 {
		return c.put(k, 0, k.width)
	}
	s, _ := c.set(k)
	return s
}

// readBack reads these keys, and blames `promise` for any that stay refused.
func (l *load) readBack(keys []*key, phase Phase, promise string) {
	patience := 15 * second
	if promise == "" {
		patience = second
	}
	if left, err := l.sweep(keys, phase, patience, (*client).readAll); len(left) > 0 && promise != "" {
		l.rec.breach(promise, "saved keys stay refused", "%d of %d, such as %s: %s", len(left), len(keys), left[0].name, err)
	}
}

// keysEverywhere makes keys that have no cell in the record, all over the slots.
func keysEverywhere(prefix string) (keys []*key) {
	for i := range 6000 {
		name := fmt.Sprint(prefix, i)
		keys = append(keys, &key{name: name, slot: slotOf(name)})
	}
	return keys
}

func buoyStep(_ *client, k *key) step {
	return step{command{"SET", k.name, strings.Repeat("~", 100)}, func(reply, Op) {}}
}

func (l *load) writeEverywhere() {
	keys := keysEverywhere("buoy:")
	left, err := l.sweep(keys, live, 15*second, buoyStep)
	if len(left) > 0 {
		l.rec.breach("P15", "writes stay refused", "%d of %d, such as %s: %s", len(left), len(keys), left[0].name, err)
	}
}
