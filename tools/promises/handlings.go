package main

// Judges what was pushed to queues against what was popped from them.

import (
	"cmp"
	"fmt"
	"slices"
)

type Act uint8

const (
	pushed Act = iota
	popped     // With an ID of 0, it gave nothing.
	kept       // Found at the end, in a queue that keeps its elements.
)

// A Handling is one push or pop. Each queue is popped until it is empty before the record ends.
type Handling struct {
	Span
	Queue queue
	Act   Act
	ID    uint64
	Out   Outcome
	Node  int16
}

func (h Handling) String() string {
	return fmt.Sprintf("%.4f-%.4f %s %d at node %d%s", seconds(h.Start), seconds(h.End),
		[...]string{"pushed", "popped", "kept"}[h.Act], h.ID, h.Node, [...]string{"", " REFUSED", " UNKNOWN"}[h.Out])
}

const (
	doubledElement   = "an element came twice"
	foreignElement   = "an element came that was refused or never pushed"
	lostElement      = "a saved element was lost"
	overtakenElement = "a pop passed an earlier element by"
	lostWakeUp       = "a client stayed blocked for 5 s beside an element"
)

func (r *Record) judgeHandlings() (breaches []Breach) {
	byQueue := map[queue][]Handling{}
	for _, it := range r.Handlings {
		byQueue[it.Queue] = append(byQueue[it.Queue], it)
	}
	for q, history := range byQueue {
		if what, proof := r.judgeQueue(q, history); what != "" {
			promise := map[bool]string{false: "P80", true: "P81"}[what == lostWakeUp]
			breaches = append(breaches, Breach{promise, what, fmt.Sprintf("%v by %s: %v", q, q.popCommand(0)[0], proof), proof[0].Start, -1})
		}
	}
	return breaches
}

// judgeQueue gives the first rule that a queue's history breaks, or "".
func (r *Record) judgeQueue(q queue, history []Handling) (what string, proof []Handling) {
	slices.SortStableFunc(history, func(a, b Handling) int { return cmp.Compare(a.Start, b.Start) })
	byID := [...]map[uint64]Handling{pushed: {}, popped: {}, kept: {}}
	var saved, pops, unanswered []Handling
	for _, it := range history {
		if earlier, isSecond := byID[it.Act][it.ID]; isSecond {
			return doubledElement, []Handling{earlier, it}
		} else if it.ID != 0 {
			byID[it.Act][it.ID] = it
		}
		switch {
		case it.Act == pushed && it.Out == done:
			saved = append(saved, it)
		case it.Act == popped && it.Out == unknown:
			unanswered = append(unanswered, it)
			fallthrough
		case it.Act == popped:
			pops = append(pops, it)
		}
	}
	for _, it := range history {
		if it.ID == 0 || it.Out != done {
			continue
		}
		if push, wasPushed := byID[pushed][it.ID]; !wasPushed || push.Out == refused || push.Start > it.End {
			return foreignElement, []Handling{it, push}
		}
		if _, isKept := byID[kept][it.ID]; q.keepsElements() && !isKept {
			return lostElement, []Handling{it}
		}
	}
	// An element that no answer gave, and the time by which it must have left the queue.
	type absence struct {
		push   Handling
		goneBy int64
	}
	var absences []absence
	for _, push := range saved {
		taker, isTaken := byID[popped][push.ID]
		goneBy := forever
		for _, pop := range pops {
			if isTaken && pop.Start > taker.Start {
				break
			}
			foundNothing := pop.ID == 0 && pop.Out == done && pop.Start > push.End
			foundLater := pop.ID != 0 && pop.End > push.End && byID[pushed][pop.ID].Start > push.End
			if foundNothing || foundLater {
				if goneBy = min(goneBy, pop.End); isTaken && goneBy < taker.Start {
					return overtakenElement, []Handling{push, pop, taker}
				}
			}
			beside := Span{max(pop.Start, push.End), pop.End}
			if pop != taker {
				beside.End = min(pop.End, taker.Start)
			}
			if isTaken && q.hasOnePatientConsumer() && beside.End-beside.Start > maxOutage && !r.wasHindered(pop, beside) {
				return lostWakeUp, []Handling{push, pop}
			}
		}
		if !isTaken {
			absences = append(absences, absence{push, goneBy})
		}
	}
	// Each takes a pop of its own that got no answer, and was sent in time.
	slices.SortStableFunc(absences, func(a, b absence) int { return cmp.Compare(a.goneBy, b.goneBy) })
	for i, it := range absences {
		if i >= len(unanswered) || unanswered[i].Start > it.goneBy {
			return lostElement, []Handling{it.push}
		}
	}
	return "", nil
}

// wasHindered tells whether the check did anything to a pop's host or its links within a span.
func (r *Record) wasHindered(pop Handling, span Span) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		// A machine that loses its power closes nothing, so a client that only waits never hears of it.
		isOrphaned := f.What == "power off" && pop.Out == unknown && f.overlaps(pop.Span)
		isInTime := f.overlaps(span) || isOrphaned
		return f.Class != harmless && isInTime && (f.Class == badLinks || slices.Contains(f.Hosts, r.hostOf(pop.Node)))
	})
}

func (r *Record) hostOf(node int16) int { return int(node) / parseLayout(r.Layout).perHost }

// overlaps counts the time that a fault's node is given to come back.
func (f Fault) overlaps(span Span) bool { return f.Start <= span.End && span.Start-faultGrace <= f.End }

func (r *Record) countHandlings() {
	for _, it := range r.Handlings {
		if it.Act == popped && it.ID != 0 {
			r.note("elements that blocking pops gave", 1)
		} else if it.Act == popped && it.Out == unknown {
			r.note("blocking pops that got no answer", 1)
		}
	}
}
