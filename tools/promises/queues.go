package main

// Producers and blocked consumers of lists, sorted sets and streams.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

type queueType uint8

const (
	poppedList queueType = iota
	movedList            // Its elements go to a second list, and stay there.
	poppedSortedSet
	groupStream // Its entries stay after they were given.
	queueTypes
)

const queueCount = 32

// A queue is known by its number, from which all else follows.
type queue int32

func (q queue) kind() queueType { return queueType(q) % queueTypes }
func (q queue) String() string  { return fmt.Sprintf("{post%d}", int32(q)) }
func (q queue) archive() string { return q.String() + ":done" }

// keepsElements tells whether an element can still be read after it was given.
func (q queue) keepsElements() bool { return q.kind() == movedList || q.kind() == groupStream }

// hasOnePatientConsumer is true of half the queues. Nobody else takes their elements, so a wake-up that is lost shows.
func (q queue) hasOnePatientConsumer() bool { return q >= queueCount/2 }

func (q queue) pushCommand(id uint64) command {
	value := makeValue(short, int32(q), id)
	switch q.kind() {
	case poppedSortedSet:
		return command{"ZADD", q.String(), fmt.Sprint(id), value}
	case groupStream:
		return command{"XADD", q.String(), "*", "parcel", value}
	}
	return command{"RPUSH", q.String(), value}
}

func (q queue) popCommand(wait time.Duration) command {
	timeout := fmt.Sprint(wait.Seconds())
	switch q.kind() {
	case movedList:
		return command{"BLMOVE", q.String(), q.archive(), "LEFT", "RIGHT", timeout}
	case poppedSortedSet:
		return command{"BZPOPMIN", q.String(), timeout}
	case groupStream:
		return command{"XREADGROUP", "GROUP", "porters", "any", "COUNT", "1", "BLOCK", fmt.Sprint(wait.Milliseconds()), "STREAMS", q.String(), ">"}
	}
	return command{"BLPOP", q.String() + ":never", q.String(), timeout}
}

// Where the element is in the reply to each type's pop.
var elementPaths = [queueTypes][]int{poppedList: {1}, poppedSortedSet: {1}, groupStream: {0, 1, 0, 1, 1}}

// dig follows indexes into nested arrays, and gives nil if one is not there.
func dig(r reply, path ...int) reply {
	for _, index := range path {
		items, _ := r.([]reply)
		if index >= len(items) {
			return nil
		}
		r = items[index]
	}
	return r
}

// ask sends one command to the owner of a key.
func (c *client) ask(key string, words command) (answer reply, outcome Op) {
	c.run(c.owner(slotOf(key)), step{words, func(r reply, op Op) { answer, outcome = r, op }})
	if outcome.Out != done {
		time.Sleep(30 * time.Millisecond)
	}
	return answer, outcome
}

// insist sends a command that an episode cannot begin without.
func (c *client) insist(key string, words command) {
	for try := 0; ; try++ {
		answer, op := c.ask(key, words)
		if op.Out == done {
			return
		}
		must(try < 100, "%s failed: %v", words[0], answer)
	}
}

func (c *client) noteHandling(q queue, act Act, id uint64, op Op) {
	c.rec.locked(func() {
		c.rec.Handlings = append(c.rec.Handlings, Handling{Span{op.Call, op.Ret}, q, act, id, op.Out, op.Node})
	})
}

// elementID gives 0 for an element that is damaged, which is a breach.
func (c *client) elementID(q queue, element reply, op Op) uint64 {
	text, _ := element.(string)
	id, ok := parseValue(short, int32(q), text)
	if !ok {
		c.rec.breach("P10", "a damaged element, or another queue's", "%v, %s: %.60q", q, c.rec.describeLive(op), text)
		return 0
	}
	return id
}

func (c *client) produce(q queue) {
	// The id is drawn within the push's span, so that the order of scores agrees with that of the pushes.
	call := now()
	id := c.ids.Add(1)
	_, op := c.ask(q.String(), q.pushCommand(id))
	op.Call = call
	c.noteHandling(q, pushed, id, op)
}

func (c *client) notePop(q queue, r reply, op Op) (isEmpty bool) {
	id := uint64(0)
	if op.Out == done && r != nil {
		id = c.elementID(q, dig(r, elementPaths[q.kind()]...), op)
	}
	c.noteHandling(q, popped, id, op)
	return op.Out == done && r == nil
}

func (c *client) consume(q queue, wait time.Duration) (isEmpty bool) {
	r, op := c.ask(q.String(), q.popCommand(wait))
	return c.notePop(q, r, op)
}

// emptyQueue takes what the consumers have left, and then reads what the queue keeps.
func (c *client) emptyQueue(q queue) {
	for deadline := now() + 40*second; now() < deadline; {
		if c.consume(q, time.Millisecond) && (!q.keepsElements() || c.readKept(q)) {
			return
		}
	}
	c.rec.breach("P80", "a queue could not be emptied", "%v", q)
}

func (c *client) readKept(q queue) bool {
	words, path := command{"LRANGE", q.archive(), "0", "-1"}, []int{}
	if q.kind() == groupStream {
		words, path = command{"XRANGE", q.String(), "-", "+"}, []int{1, 1}
	}
	r, op := c.ask(q.String(), words)
	items, ok := as[[]reply](c, r, op)
	for _, item := range items {
		c.noteHandling(q, kept, c.elementID(q, dig(item, path...), op), op)
	}
	return ok
}

// withQueues plays an episode while queues are filled and emptied beside the check's other clients.
func withQueues(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P80", "P81")
		var group sync.WaitGroup
		var isOver atomic.Bool
		repeat := func(crowd int, timeout time.Duration, body func(*client)) {
			r.load.spawn(&group, crowd, timeout, func(c *client) {
				for !isOver.Load() {
					body(c)
				}
			})
		}
		founder := r.load.newClient(r.load.crowds[2], 5*time.Second)
		for q := range queue(queueCount) {
			if q.kind() == groupStream {
				founder.insist(q.String(), command{"XGROUP", "CREATE", q.String(), "porters", "0", "MKSTREAM"})
			}
			for crowd := range 2 {
				repeat(crowd, 4*time.Second, func(c *client) {
					c.produce(q)
					sleep(oneOf(c.rng, 0, 0, 0.02, 0.2))
				})
				if !q.hasOnePatientConsumer() {
					repeat(crowd, 20*time.Second, func(c *client) { c.consume(q, oneOf(c.rng, 20*time.Millisecond, time.Second)) })
				}
			}
			if q.hasOnePatientConsumer() {
				repeat(2, 25*time.Second, func(c *client) { c.consume(q, 8*time.Second) })
			}
		}
		founder.finish()
		episode(r)
		isOver.Store(true)
		r.settle(false)
		group.Wait()
		for q := range queue(queueCount) {
			r.load.spawn(&group, 2, 10*time.Second, func(c *client) { c.emptyQueue(q) })
		}
		group.Wait()
		r.rec.countHandlings()
	}
}
