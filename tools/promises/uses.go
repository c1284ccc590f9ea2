package main

// Judges what an application saw through the stock libraries. The uses of one cell never overlap, so each
// is compared with what the earlier ones must have left.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
)

// A Use is what an application asked of one cell, and what its library returned after any retries.
// It is `refused` if the library said that a watched key had changed or that nothing was applied, and `unknown`
// after any other error.
type Use struct {
	Span
	Cell, Library, Error string
	How                  way
	Type                 CellType
	Kind                 Kind
	Out                  Outcome
	Phase                Phase
	Val                  uint64
	IsWatched            bool
	Watched              uint64 // The value that was read under the watch.
}

func (u Use) String() string {
	what := map[Kind]string{read: "saw", write: "wrote", increment: "counted to"}[u.Kind]
	text := fmt.Sprintf("%.4f-%.4f %s %s %s %d", seconds(u.Start), seconds(u.End), u.Library, u.How, what, u.Val)
	if u.IsWatched {
		text += fmt.Sprint(" if still ", u.Watched)
	}
	return text + [...]string{"", " REFUSED ", " ERROR "}[u.Out] + u.Error
}

// A trouble is the worst that the check was doing to the cluster during a use.
type trouble uint8

const (
	// Calm, a join, a drain or its cancel. The application may see nothing of it.
	noTrouble trouble = iota
	// A node was stopped by SIGTERM. No request may run twice, and none may fail if the record HasQuietStops.
	plannedStop
	// Any other fault. The same holds, since those episodes have the guide's settings.
	crash
)

// The errors of which the guide says that nothing was applied, by their codes or by redis-py's classes.
var notApplied = regexp.MustCompile(`^(\w+: )?(TRYAGAIN|CLUSTERDOWN|NOREPLICAS|LOADING|OVERLOADED|OOM|EXECABORT)\b|^(TryAgain|ClusterDown|BusyLoading|OutOfMemory|ExecAbort)Error`)

func saysNotApplied(errorText string) bool { return notApplied.MatchString(errorText) }

func (r *Record) troubleIn(span Span) (worst trouble) {
	for _, f := range r.Faults {
		isOver := f.End != forever && f.End+faultGrace < span.Start
		if f.Class == harmless || f.Start > span.End || isOver {
			continue
		}
		if worst = max(worst, plannedStop); f.Class != stopped {
			worst = crash
		}
	}
	return worst
}

// An expectation is what the uses so far say of one cell.
type expectation struct {
	last Use // The last that succeeded. Its Val is what the cell has.
	// Writes that failed, and may yet take effect. Each may do so once.
	pending   []Use
	conflicts []Use // Since the last that succeeded.
}

// follow takes in the cell's next use. If that cannot be, it says why, and gives the earlier uses that prove it.
func (e *expectation) follow(u Use) (what string, proof []Use) {
	switch {
	case u.Out == done:
		what, proof = e.contradiction(u), append([]Use{e.last}, e.conflicts...)
		e.last, e.conflicts = u, nil
	case u.Kind == read:
	case u.Out == unknown:
		e.pending = append(e.pending, u)
	default:
		e.conflicts = append(e.conflicts, u)
	}
	return what, proof
}

const (
	lostWrite       = "an acknowledged write was lost or overwritten"
	lostWatch       = "a transaction ran though its watched key had changed"
	doubledWrite    = "an increment ran twice"
	appliedConflict = "a write ran though it was reported as a conflict or as not applied"
)

func (e *expectation) contradiction(u Use) string {
	if u.Type == counter {
		return e.contradictionOfCount(u)
	}
	if u.Kind == write {
		if u.IsWatched && !e.mayHold(u.Watched) {
			return lostWatch
		}
		return ""
	}
	if slices.ContainsFunc(e.conflicts, func(it Use) bool { return it.Val == u.Val }) {
		return appliedConflict
	}
	if !e.mayHold(u.Val) {
		return lostWrite
	}
	return ""
}

// mayHold tells whether a string can have this value. A pending write that it takes for that is used up.
func (e *expectation) mayHold(value uint64) bool {
	wroteIt := func(it Use) bool { return it.Val == value }
	if slices.ContainsFunc(e.pending, wroteIt) {
		e.pending = slices.DeleteFunc(e.pending, wroteIt)
		return true
	}
	return value == e.last.Val
}

func (e *expectation) contradictionOfCount(u Use) string {
	surplus := int(u.Val) - int(e.last.Val)
	if u.Kind == increment {
		surplus--
	}
	switch {
	case surplus < 0:
		return lostWrite
	case surplus == 0:
		return ""
	case surplus <= len(e.pending):
		e.pending = e.pending[surplus:]
		return ""
	case len(e.conflicts) > 0:
		return appliedConflict
	}
	return doubledWrite
}

var numbers = regexp.MustCompile(`\d[\d.:]*`)

func (r *Record) judgeUses() (breaches []Breach) {
	slices.SortStableFunc(r.Uses, func(a, b Use) int { return cmp.Compare(a.Start, b.Start) })
	cells := map[string]*expectation{}
	for _, u := range r.Uses {
		if cells[u.Cell] == nil {
			cells[u.Cell] = &expectation{}
		}
		during := r.troubleIn(u.Span)
		what, proof := cells[u.Cell].follow(u)
		if what != "" {
			detail := u.Cell
			for _, it := range append(proof, u) {
				if it == (Use{}) {
					detail += "\n        it had never been used"
					continue
				}
				detail += fmt.Sprint("\n        ", it)
			}
			what += ", through " + u.Library
			promise := [...]string{noTrouble: "P54", plannedStop: "P55", crash: "P56"}[during]
			breaches = append(breaches, Breach{promise, what, detail, u.Start, -1})
		}
		if u.Error != "" && (during == noTrouble || during == plannedStop && r.HasQuietStops) {
			what := fmt.Sprintf("%s gave an error in a %s, with no fault: %.70s", u.Library, u.How, numbers.ReplaceAllString(u.Error, "N"))
			promise := [...]string{noTrouble: "P57", plannedStop: "P73"}[during]
			breaches = append(breaches, Breach{promise, what, fmt.Sprint(u.Cell, ": ", u), u.Start, -1})
		}
	}
	return breaches
}

// countUses notes how much of the game was played, so that a verdict on little or nothing shows as that.
func (r *Record) countUses() {
	purchases := map[string]int{}
	for _, u := range r.Uses {
		r.note("commands through "+u.Library, 1)
		if u.IsWatched && u.Out == done {
			purchases[u.Library]++
			r.note("purchases under WATCH through "+u.Library, 1)
		}
		if u.Error != "" && r.troubleIn(u.Span) == plannedStop {
			cause := numbers.ReplaceAllString(u.Error, "N")
			r.note(fmt.Sprintf("commands that failed in planned stops at %s, through %s: %.70s", r.Layout, u.Library, cause), 1)
		}
	}
	for _, u := range r.Uses {
		must(purchases[u.Library] > 0, "no purchase succeeded through %s", u.Library)
	}
}
