package main

// Judges whether a node that is told to stop answers every write that it has run.

import "slices"

const unansweredWrite = "a node that was told to stop applied a write, and closed its connection with no answer"

// judgeStops applies to a record in which nothing worse than a planned stop has happened to any node.
func (r *Record) judgeStops() (breaches []Breach) {
	isWorse := func(f Fault) bool { return f.Class != harmless && f.Class != stopped && len(f.Hosts) > 0 }
	if slices.ContainsFunc(r.Faults, isWorse) {
		return nil
	}
	type version struct {
		cell  int32
		value uint64
	}
	isSeen := map[version]bool{}
	for _, op := range r.Ops {
		if op.Out == done && op.Kind == read {
			isSeen[version{op.Cell, op.Val}] = true
		}
	}
	for _, op := range r.Ops {
		if op.Kind != write || r.Cells[op.Cell].Type != register || r.Words[op.Note] != string(closed) {
			continue
		}
		meetsStop := func(f Fault) bool { return f.Class == stopped && f.Start <= op.Ret && op.Call <= f.End }
		if !slices.ContainsFunc(r.Faults, meetsStop) {
			continue
		}
		r.Notes["writes whose connection a planned stop closed"]++
		if isSeen[version{op.Cell, op.Val}] {
			breaches = append(breaches, Breach{"P55", unansweredWrite, r.describe(op), op.Call, op.Cell})
		}
	}
	return breaches
}
