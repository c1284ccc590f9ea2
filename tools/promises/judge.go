package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// The documents allow 3 s to notice a failure, and a request is held for 1.5 s.
	maxOutage = 5 * second
	// And 10 s to notice on bad links.
	maxOutageOnBadLinks = 15 * second
	// How long a fault still counts after it has ended, so that its node can come back.
	faultGrace = 3 * second
	backupLag  = 2 * second
	// How far a node's stamp on a write may be from the write, which is a turn of its loop.
	stampSlack = second / 10
)

// A Verdict is what is kept of every episode.
type Verdict struct {
	Episode, Layout, Options string
	Seed                     int64
	Error                    string // It could not be set up.
	Requests, Ops, Faults    int64
	Saved, Refused, Unknown  int64
	LongestOutage, Stall     int64
	MemoryRatio              float64
	Tested, Broken, Notes    map[string]int
	Examples                 []string
}

// Promises that any wrong answer or loss breaks, in an episode whose faults put them to the test.
var byContext = []string{"P7", "P8", "P9", "P18", "P23", "P25", "P35", "P40", "P45", "P76", "P78", "P82", "P83", "P84", "P89", "P91", "P93", "P94", "P95"}

func judge(r *Record) (Verdict, []Breach) {
	v := Verdict{Episode: r.Episode, Layout: r.Layout, Options: r.Options, Seed: r.Seed, Requests: r.Requests,
		Ops: int64(len(r.Ops)), Faults: int64(len(r.Faults)), Stall: r.Stall, Tested: r.Tested, Broken: map[string]int{}, Notes: r.Notes}
	for _, op := range r.Ops {
		if op.Kind != read && op.Kind != readOther {
			*[]*int64{&v.Saved, &v.Refused, &v.Unknown}[op.Out]++
		}
	}
	for _, use := range r.Uses {
		if v.Ops++; use.Kind != read {
			*[]*int64{&v.Saved, &v.Refused, &v.Unknown}[use.Out]++
		}
	}
	breaches := slices.Concat(r.Seen, r.judgeHistories(), r.judgeOutages(&v), r.judgeMemory(&v), r.judgeSpans(), r.judgeUses(), r.judgeSightings(),
		r.judgeHandlings(), r.judgeMessages(), r.judgeSurges(), r.judgeStops())
	slices.SortStableFunc(breaches, func(a, b Breach) int { return cmp.Compare(a.At, b.At) })
	counts := map[string]int{}
	for _, b := range breaches {
		counts[b.Promise+b.What]++
	}
	for _, b := range breaches {
		promises := []string{b.Promise}
		if slices.Contains([]string{"P1", "P2", "P4", "P10", "P13", "P14", "P29", "P80"}, b.Promise) {
			if r.BeyondAt != 0 && b.At > r.BeyondAt {
				promises = append(promises, "P5")
			} else {
				promises = append(promises, byContext...)
			}
		} else if b.Promise == "P15" {
			promises = append(promises, "P18", "P25", "P40")
		}
		for i, promise := range promises {
			if i == 0 || r.Tested[promise] > 0 {
				v.Broken[promise]++
			}
		}
		if count := counts[b.Promise+b.What]; count > 0 {
			v.Examples = append(v.Examples, fmt.Sprintf("%s %s, %d times. First at %.2f s, when a thread waited for a core %.0f%% of the time: %s",
				b.Promise, b.What, count, seconds(b.At), 100*r.starvationAt(b.At), b.Detail))
			delete(counts, b.Promise+b.What)
		}
	}
	if v.Broken["P3"] > 0 && r.Stall > second/4 {
		v.Examples = append(v.Examples, "The machine kept even the check waiting. A pod can take that for congestion, and wait 10 s for a silent node (X17).")
	}
	if v.Broken["P1"] > 0 && r.mayHaveGivenUp() {
		v.Examples = append(v.Examples, "Exception X1 may be the cause: a host was away for 10 s while no host was spare.")
	}
	return v, breaches
}

// histories gives each cell's operations, with every FLUSHALL among them.
func (r *Record) histories(each func(cell int32, ops []Op)) {
	slices.SortFunc(r.Ops, func(a, b Op) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Call, b.Call)) })
	for rest := r.Ops; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Cell == rest[0].Cell {
			n++
		}
		ops := slices.Clone(rest[:n])
		for i := range ops {
			r.allowForClocks(&ops[i])
		}
		for _, flush := range r.Flushes {
			op := flush.Op
			if op.Out == refused {
				continue
			}
			if op.Kind = mayRemove; op.Phase == everywhere || op.Out == done && flush.Stayed[r.Cells[rest[0].Cell].Slot] {
				op.Kind = remove
			}
			ops = append(ops, op)
		}
		each(rest[0].Cell, ops)
		rest = rest[n:]
	}
}

// allowForClocks lets an expiry be early or late by the error of a clock, but only while that clock is wrong.
func (r *Record) allowForClocks(op *Op) {
	for _, skew := range r.Skews {
		end := min(skew.End, forever/2) + faultGrace
		if op.Expires == 0 || op.Call > end {
			continue
		}
		if skew.Ahead > 0 && op.Expires > skew.Start {
			op.early = max(op.early, min(skew.Ahead, op.Expires-skew.Start))
		} else if skew.Ahead < 0 && op.Expires > skew.Start+skew.Ahead {
			op.late = max(op.late, min(-skew.Ahead, end-op.Expires))
		}
	}
}

// asRestored makes uncertain what a restore need not have, and leaves out what it must not have.
func (r *Record) asRestored(ops []Op) []Op {
	promised := r.Announced
	if r.PowerCutAt != 0 {
		promised = r.PowerCutAt - backupLag
	} else if r.Until == 0 {
		return ops
	}
	for i := range ops {
		if op := &ops[i]; op.Phase != restored && op.Out == done && op.Ret > promised {
			op.Out = unknown
		}
	}
	return slices.DeleteFunc(ops, func(op Op) bool { return op.Phase != restored && r.Until != 0 && op.Call > r.Until+stampSlack })
}

func (r *Record) judgeHistories() (breaches []Breach) {
	r.histories(func(cell int32, ops []Op) {
		// Each further phase is judged only if all is well without it, so that its promise alone is blamed.
		for _, extra := range []Phase{final, cached, salvaged, restored, everywhere} {
			if extra != final && !slices.ContainsFunc(ops, func(op Op) bool { return op.Phase == extra }) {
				continue
			}
			chosen := slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return op.Phase > final && op.Phase != extra })
			if extra == restored {
				chosen = r.asRestored(chosen)
			}
			f := judgeCell(r.Cells[cell].Type, chosen)
			if f == nil && extra == final && r.Cells[cell].Type == register {
				f = lateWrite(ops)
			}
			if f == nil {
				continue
			}
			shows := f.proof[len(f.proof)-1]
			promise := map[Phase]string{final: f.promise, cached: "P26", salvaged: "P21", restored: "P30", everywhere: "P27"}[extra]
			if extra == restored && r.Until != 0 {
				promise, f.what = "P31", "after a restore to a moment, by the writes until then: "+f.what
			}
			if extra == everywhere {
				f.what = "a key outlived a FLUSHALL to which every node said OK (X14)"
			}
			involves := func(name string) bool {
				return slices.ContainsFunc(f.proof, func(op *Op) bool { return r.Words[op.Command] == name })
			}
			if promise == "P2" && involves("FLUSHALL") {
				promise = "P27"
			} else if promise == "P2" && involves(flushCommand) {
				promise = "P62"
			} else if promise == "P2" && shows.Phase == final {
				promise = "P1"
			}
			detail := r.Cells[cell].String()
			for _, op := range slices.Compact(f.proof) {
				detail += "\n        " + r.describe(*op)
			}
			breaches = append(breaches, Breach{promise, f.what, detail, shows.Call, cell})
			break
		}
	})
	return breaches
}

// situation tells, from the check's own doings, how things stood at a moment.
func (r *Record) situation(at, grace int64) (out map[int]bool, controlled, linksAreBad bool) {
	out, controlled = map[int]bool{}, true
	for _, f := range r.Faults {
		if at < f.Start || f.End != forever && at > f.End+grace {
			continue
		}
		controlled = controlled && f.Class != noControl
		linksAreBad = linksAreBad || f.Class == badLinks
		if f.Class != harmless {
			for _, host := range f.Hosts {
				out[host] = true
			}
		}
	}
	return out, controlled, linksAreBad
}

func (r *Record) isOneRack(hosts map[int]bool) bool {
	racks := map[int]bool{}
	for host := range hosts {
		racks[layout{racks: r.Racks}.rackOf(host)] = true
	}
	return len(racks) == 1
}

func (r *Record) judgeOutages(v *Verdict) (breaches []Breach) {
	const step = second / 20
	for _, outage := range r.Outages {
		var run, longest int64
		limit := maxOutage
		for at := outage.Start; at < outage.End; at += step {
			out, controlled, linksAreBad := r.situation(at, faultGrace)
			if run += step; len(out) > r.M && !r.isOneRack(out) || !controlled {
				run = 0
			}
			if longest = max(longest, run); linksAreBad {
				limit = maxOutageOnBadLinks
			}
		}
		v.LongestOutage = max(v.LongestOutage, longest)
		detail := fmt.Sprintf("%s from %.2f to %.2f s: %s", outage.Key, seconds(outage.Start), seconds(outage.End), outage.Error)
		if longest > limit {
			what := fmt.Sprintf("%s was unreadable for over %d s with at most m hosts out", r.sortOfKey(outage), limit/second)
			breaches = append(breaches, Breach{"P3", what, detail, outage.Start, outage.Cell})
		}
		for _, span := range r.Uncontrolled {
			if min(outage.End, span.End)-max(outage.Start, span.Start) > 2*second {
				breaches = append(breaches, Breach{"P17", "a key was unreadable for want of a controller", detail, outage.Start, -1})
			}
		}
	}
	return breaches
}

// sortOfKey tells the known causes of an outage apart. The operations are in the order of their cells and calls.
func (r *Record) sortOfKey(outage Outage) string {
	first, _ := slices.BinarySearchFunc(r.Ops, outage.Cell, func(op Op, cell int32) int { return cmp.Compare(op.Cell, cell) })
	expiring, isRecent := map[int32]Op{}, false
	for _, op := range r.Ops[first:] {
		if op.Cell >= outage.Cell+outage.Width {
			break
		}
		if op.Kind == read || op.Kind == readOther || op.Out == refused || op.Call > outage.End {
			continue
		}
		if isRecent = isRecent || op.Out == unknown; op.Expires != 0 && op.Expires < outage.End {
			expiring[op.Cell] = op
		} else if op.Out == done && op.Call > expiring[op.Cell].Ret {
			delete(expiring, op.Cell)
		}
	}
	if len(expiring) > 0 {
		return map[bool]string{true: "a key that had expired", false: "a hash of which a field had expired"}[outage.Width == 1]
	}
	return map[bool]string{true: "a key with an uncertain write", false: "a key"}[isRecent]
}

func (r *Record) judgeSpans() (breaches []Breach) {
	for _, span := range r.Uncontrolled {
		saved := make([]bool, (span.End-span.Start)/second)
		for _, op := range r.Ops {
			if at := (op.Ret - span.Start) / second; op.Kind == write && op.Out == done && op.Ret >= span.Start && at < int64(len(saved)) {
				saved[at] = true
			}
		}
		if at := slices.Index(saved, false); at >= 0 {
			breaches = append(breaches, Breach{"P17", "no write was saved for a second", "", span.Start + int64(at)*second, -1})
		}
	}
	for _, op := range r.Ops {
		if r.NodeLimit != 0 && (op.Kind == read || op.Kind == remove) && r.Words[op.Note] == "OOM" && r.Words[op.Command] != "SET" {
			breaches = append(breaches, Breach{"P23", "a read or a delete got OOM", r.Cells[op.Cell].String() + ": " + r.describe(op), op.Call, op.Cell})
		}
	}
	for _, span := range r.Moving {
		for _, op := range r.Ops {
			if note := r.Words[op.Note]; op.Call > span.Start && op.Ret < span.End && (note == "NOREPLICAS" || note == "CLUSTERDOWN" || note == "UNCERTAIN") {
				breaches = append(breaches, Breach{"P19", "a request got " + note + " in a join or a drain", r.describe(op), op.Call, op.Cell})
			}
		}
	}
	return breaches
}

func (r *Record) judgeMemory(v *Verdict) (breaches []Breach) {
	for _, s := range r.Memory {
		ratio := float64(s.Used) / float64(s.Raw)
		detail := fmt.Sprintf("%d MiB in %d nodes for %d MiB, which is %.2fx", s.Used>>20, s.Nodes, s.Raw>>20, ratio)
		if r.Tested["P6"] > 0 {
			if v.MemoryRatio = max(v.MemoryRatio, ratio); ratio >= 1.7 {
				breaches = append(breaches, Breach{"P6", "memory passed 1.7x", detail, s.At, -1})
			}
		}
		if r.NodeLimit != 0 && s.Largest > r.NodeLimit {
			breaches = append(breaches, Breach{"P23", "a node passed its --memory", fmt.Sprintf("%.1f MiB", float64(s.Largest)/float64(MiB)), s.At, -1})
		}
		lanes := float64(s.Raw) * (1 + float64(r.M)/float64(r.K)) * 1.06
		bound := int64(max(1.02*lanes, 1.7*float64(s.Raw))) + int64(s.Nodes)*40<<20 + int64(s.Clients)*32<<10
		if s.Calm && s.Used > bound {
			breaches = append(breaches, Breach{"P22", "memory passed the documented bound", detail, s.At, -1})
		}
	}
	return breaches
}

// mayHaveGivenUp only labels a loss. It excuses none.
func (r *Record) mayHaveGivenUp() bool {
	for _, f := range r.Faults {
		if at := f.Start + 9*second; f.Class == away && f.End > at {
			if out, _, _ := r.situation(at, faultGrace); r.Hosts-len(out) < r.K+r.M {
				return true
			}
		}
	}
	return false
}

func (r *Record) timeline() string {
	var text strings.Builder
	for _, f := range r.Faults {
		end := "the end"
		if f.End != forever {
			end = fmt.Sprintf("%7.2f", seconds(f.End))
		}
		fmt.Fprintf(&text, "%7.2f to %s  %s %v\n", seconds(f.Start), end, f.What, f.Hosts)
	}
	return text.String()
}
