package main

// Tests the judges of queues, messages, surges and turns, and that of a key which two sides serve.

import "fmt"

func testHandlings() (code int) {
	push := func(id uint64) Handling { return Handling{Act: pushed, ID: id} }
	pop := func(id uint64) Handling { return Handling{Act: popped, ID: id} }
	keep := func(id uint64) Handling { return Handling{Act: kept, ID: id} }
	with := func(out Outcome, h Handling) Handling {
		h.Out = out
		return h
	}
	// Handling number i begins at i seconds and takes half a second, unless it is given a start or an end.
	from := func(start int64, h Handling) Handling {
		h.Start = start * second
		return h
	}
	until := func(end int64, h Handling) Handling {
		h.End = end * second
		return h
	}
	const list, moved, patient = queue(poppedList), queue(movedList), queue(queueCount / 2)
	powerCut := []Fault{{What: "power off", Class: destroyed, Hosts: []int{0}, End: second}}
	for _, test := range []struct {
		name, broken string
		queue        queue
		faults       []Fault
		history      []Handling
	}{
		{"a queue in order", "", list, nil, []Handling{push(1), push(2), pop(1), pop(2), pop(0)}},
		{"a pop that is undone", "P80 " + doubledElement, list, nil, []Handling{push(1), pop(1), pop(1)}},
		{"a refused push that ran", "P80 " + foreignElement, list, nil, []Handling{with(refused, push(1)), pop(1)}},
		{"uncertain pushes", "", list, nil, []Handling{with(unknown, push(1)), with(unknown, push(2)), pop(0), pop(1)}},
		{"a lost push", "P80 " + lostElement, list, nil, []Handling{push(1), pop(0)}},
		{"a refused pop that ran", "P80 " + lostElement, list, nil, []Handling{push(1), with(refused, pop(0)), pop(0)}},
		{"a pop whose answer was lost", "", list, nil, []Handling{push(1), with(unknown, pop(0)), pop(0)}},
		{"two losses for one such pop", "P80 " + lostElement, list, nil, []Handling{push(1), push(2), with(unknown, pop(0)), pop(0)}},
		{"a loss before such a pop", "P80 " + lostElement, list, nil, []Handling{push(1), pop(0), with(unknown, pop(0))}},
		{"a queue out of order", "P80 " + overtakenElement, list, nil, []Handling{push(1), push(2), pop(2), pop(1)}},
		{"pops that overlap", "", list, nil, []Handling{push(1), push(2), until(4, pop(2)), pop(1)}},
		{"a stale owner that finds nothing", "P80 " + overtakenElement, list, nil, []Handling{push(1), pop(0), pop(1)}},
		{"a move whose answer was lost", "", moved, nil, []Handling{push(1), with(unknown, pop(0)), keep(1)}},
		{"a move that only popped", "P80 " + lostElement, moved, nil, []Handling{push(1), with(unknown, pop(0))}},
		{"a move that only pushed", "P80 " + doubledElement, moved, nil, []Handling{push(1), with(unknown, pop(0)), pop(1), keep(1), keep(1)}},
		{"a prompt wake-up", "", patient, nil, []Handling{until(2, pop(1)), push(1)}},
		{"a wake-up at the timeout", "P81", patient, nil, []Handling{until(8, pop(1)), push(1)}},
		{"the same on a host that is off", "", patient, powerCut, []Handling{until(8, pop(1)), push(1)}},
		{"a wait that a power cut left open", "", patient, powerCut, []Handling{until(25, with(unknown, pop(0))), until(5, push(1)), from(26, pop(1))}},
		{"a late wake-up by a host that is back", "P81", patient, powerCut, []Handling{until(11, pop(1)), until(5, push(1))}},
	} {
		for i := range int64(len(test.history)) {
			it := &test.history[i]
			it.Queue = test.queue
			it.Start = max(it.Start, i*second)
			it.End = max(it.End, it.Start+second/2)
		}
		r := &Record{Layout: "4+2/6", Handlings: test.history, Faults: test.faults}
		code |= expectBreaches(test.name, test.broken, r.judgeHandlings())
	}
	return code
}

func testMessages() (code int) {
	// Message i is published at 10i seconds, through node 0. The fourth is refused, and the fifth is uncertain.
	var published []Publication
	for i, out := range []Outcome{done, done, done, refused, unknown} {
		at := 10 * int64(i+1) * second
		published = append(published, Publication{Span: Span{at, at + 1}, ID: uint64(i + 1), Out: out})
	}
	fault := func(class Class, host int, from, to int64) Fault {
		return Fault{Class: class, Hosts: []int{host}, Start: from * second, End: to * second}
	}
	for _, test := range []struct {
		name, broken string
		heard        []uint64
		hasLasted    bool
		faults       []Fault
	}{
		{"every message", "", []uint64{1, 2, 3}, true, nil},
		{"an uncertain message", "", []uint64{1, 2, 3, 5}, true, nil},
		{"a refused message", "P77 " + foreignMessage, []uint64{1, 2, 3, 4}, true, nil},
		{"a repeated message", "P77 " + doubledMessage, []uint64{1, 2, 2, 3}, true, nil},
		{"swapped messages", "P77 " + overtakenMessage, []uint64{2, 1, 3}, true, nil},
		{"a subscriber that is closed", "", []uint64{1}, false, nil},
		{"one that is forgotten", "P77 " + missedMessage, []uint64{1}, true, nil},
		{"a gap before a close", "P77 " + missedMessage, []uint64{1, 3}, false, nil},
		{"a gap in a pause", "P77 " + missedMessage, []uint64{1, 3}, true, []Fault{fault(away, 0, 19, 22)}},
		{"a gap in another's death", "P77 " + missedMessage, []uint64{1, 3}, true, []Fault{fault(destroyed, 2, 19, 22)}},
		{"a gap in calm before the publisher's death", "P77 " + missedMessage, []uint64{1, 3}, true, []Fault{fault(destroyed, 0, 21, 22)}},
		{"a gap while the publisher alone stops", "P77 " + missedMessage, []uint64{1, 3}, true, []Fault{fault(stopped, 0, 19, 22)}},
		{"the publisher's death in a partition", "P77 " + missedMessage, []uint64{1, 3}, true, []Fault{fault(away, 1, 19, 22), fault(destroyed, 0, 21, 22)}},
		{"a subscription in a partition", "P77 " + missedMessage, []uint64{2, 3}, true, []Fault{fault(away, 2, 0, 11)}},
		{"one that stays deaf after it", "P77 " + missedMessage, []uint64{3}, true, []Fault{fault(away, 2, 0, 11)}},
	} {
		r := &Record{Layout: "4+2/6", Publications: published, Faults: test.faults, Notes: map[string]int{}}
		// The first channel is owed its messages, though the second is never confirmed.
		r.Subscriptions = []Subscription{{second, []int{0, channelCount - 1}, []int64{second}, test.heard, test.hasLasted, 1}}
		code |= expectBreaches(test.name, test.broken, r.judgeMessages())
	}
	return code
}

// testRefusals passes replies through the clients' own reading of them, and then through the whole judge.
// A key is set to 1 and then to 2, and is read, at 10, 20 and 30 s.
func testRefusals() (code int) {
	const ours, source = 0, 1
	for _, test := range []struct {
		name, broken string
		writtenAt    int16
		answer       reply
		seen         uint64
		surgeEnd     int64
	}{
		{"a write that an overload refuses", "", ours, failure("OVERLOADED"), 1, 21},
		{"one that runs all the same", "P4", ours, failure("OVERLOADED"), 2, 21},
		{"one that is refused after the overload", "P78", ours, failure("OVERLOADED"), 1, 11},
		{"a write that moves in", "", source, "OK", 2, 0},
		{"one that the source takes after the cut-over", "P2", source, "OK", 1, 0},
		{"one that the fence refuses", "", source, failure("NOPERM"), 1, 0},
		{"one that it refuses, and that moves in", "P4", source, failure("NOPERM"), 2, 0},
	} {
		r := newRecord()
		r.Nodes = []string{"ours", sourceAddress}
		r.Cells = []Cell{{Key: "key"}}
		r.Surges = []Span{{0, test.surgeEnd * second}}
		c := (&load{rec: r}).newClient(nil, 0)
		c.add(c.outcome(ours, "SET", "OK", 10*second, 11*second), 0, write, 1)
		c.add(c.outcome(test.writtenAt, "SET", test.answer, 20*second, 21*second), 0, write, 2)
		c.add(c.outcome(ours, "GET", "", 30*second, 31*second), 0, read, test.seen)
		c.finish()
		_, breaches := judge(r)
		code |= expectBreaches(test.name, test.broken, breaches)
	}
	return code
}

// testStops sets a key at 10 s with this answer, and reads it at 20 s.
func testStops() (code int) {
	for _, test := range []struct {
		name, broken string
		class        Class
		answer       reply
		seen         uint64
	}{
		{"a write that a stop answers", "", stopped, "OK", 1},
		{"one that meets the close", "", stopped, closed, 0},
		{"one that runs with no answer", "P55", stopped, closed, 1},
		{"one whose client did not wait", "", stopped, silent, 1},
		{"one that a kill leaves unanswered", "", away, closed, 1},
	} {
		r := newRecord()
		r.Nodes = []string{"ours"}
		r.Cells = []Cell{{Key: "key"}}
		r.Faults = []Fault{{Class: test.class, Hosts: []int{0}, Start: 9 * second, End: 12 * second}}
		c := (&load{rec: r}).newClient(nil, 0)
		c.add(c.outcome(0, "SET", test.answer, 10*second, 11*second), 0, write, 1)
		c.add(c.outcome(0, "GET", "", 20*second, 21*second), 0, read, test.seen)
		c.finish()
		code |= expectBreaches(test.name, test.broken, r.judgeStops())
	}
	return code
}

func testTurns() (code int) {
	k := &key{name: "log"}
	entry := diaryEntry(k)
	get, add, size := command{"GET"}, command{"APPEND"}, int64(len(entry))
	for _, test := range []struct {
		name     string
		wrongAt  int
		commands []command
		replies  []reply
		outcomes []Outcome
	}{
		{"turns in order", -1, []command{get, add, get}, []reply{nil, size, entry}, []Outcome{done, done, done}},
		{"a read that sees a later write", 0, []command{get, add}, []reply{entry, size}, []Outcome{done, done}},
		{"a read that misses an earlier write", 1, []command{add, get}, []reply{size, nil}, []Outcome{done, done}},
		{"a write that ran twice", 0, []command{add}, []reply{2 * size}, []Outcome{done}},
		{"a refused write that ran", 1, []command{add, get}, []reply{nil, entry}, []Outcome{refused, done}},
		{"an uncertain write that ran", -1, []command{add, get}, []reply{nil, entry}, []Outcome{unknown, done}},
	} {
		if at, _ := outOfTurn(k, 0, test.commands, test.replies, test.outcomes); at != test.wrongAt {
			fmt.Printf("%s: reply %d was called wrong, and not %d\n", test.name, at, test.wrongAt)
			code = 1
		}
	}
	return code
}
