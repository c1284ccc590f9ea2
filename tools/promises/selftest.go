package main

// Tests the judge of histories against an exhaustive search, on small histories that are true or doctored.

import (
	"cmp"
	"fmt"
	"math/rand"
	"slices"
)

// apply is the sequential meaning of an operation. An uncertain one has no result to check.
func apply(cellType CellType, state uint64, op Op) (uint64, bool) {
	switch op.Kind {
	case read:
		return state, state == op.Val
	case readOther:
		return state, state != op.Val
	case increment:
		return state + 1, op.Out == unknown || op.Val == state+1
	}
	return op.Val, op.Prev == 0 || op.Prev == state
}

func isLinearizable(cellType CellType, state uint64, ops []Op) bool {
	firstReturn := forever
	for _, op := range ops {
		if op.Out == done {
			firstReturn = min(firstReturn, op.Ret)
		}
	}
	for i, op := range ops {
		if next, ok := apply(cellType, state, op); ok && op.Call <= firstReturn && op.Out != refused && firstReturn != forever &&
			isLinearizable(cellType, next, slices.Delete(slices.Clone(ops), i, i+1)) {
			return true
		}
	}
	return firstReturn == forever
}

func makeHistory(rng *rand.Rand, cellType CellType) (ops []Op) {
	state := uint64(0)
	for i := range int64(9) {
		at := 1000 + 100*i
		op := Op{Call: at - rng.Int63n(oneOf[int64](rng, 40, 300)), Ret: at + rng.Int63n(oneOf[int64](rng, 40, 300)), Val: state}
		if rng.Intn(2) == 0 {
			op.Out = oneOf(rng, done, done, done, done, unknown, refused)
			switch op.Kind = oneOf(rng, write, write, remove); {
			case cellType == counter:
				op.Kind, op.Val = increment, state+1
			case op.Kind == remove:
				op.Val = 0
			case cellType == presence:
				op.Val = 1
			default:
				op.Val, op.Prev = uint64(i+1), state*uint64(rng.Intn(2))
			}
			if op.Out == done || op.Out == unknown && rng.Intn(2) == 0 {
				state = op.Val
			}
		}
		ops = append(ops, op)
	}
	return ops
}

// doctor changes one operation, which may or may not make the history wrong.
func doctor(rng *rand.Rand, cellType CellType, ops []Op) {
	switch op := &ops[rng.Intn(len(ops))]; {
	case op.Kind == read && cellType == presence:
		op.Val ^= 1
	case op.Kind == read:
		op.Val = ops[rng.Intn(len(ops))].Val
	case op.Out == done && rng.Intn(2) == 0:
		op.Out = refused
	}
}

// testRules gives the rules that go beyond linearizability one history that breaks each, and a like one
// that does not.
func testRules() (code int) {
	at := func(call float64, kind Kind, value uint64, change ...func(*Op)) Op {
		op := Op{Call: int64(call * 1e6), Ret: int64(call*1e6) + 1000, Kind: kind, Val: value}
		for _, it := range change {
			it(&op)
		}
		return op
	}
	timedOut, elsewhere := func(op *Op) { op.Out = unknown }, func(op *Op) { op.Node = 1 }
	afterRestore, expiring := func(op *Op) { op.Phase = restored }, func(op *Op) { op.Expires = 30 * second }
	toMoment := func(seen uint64) *Record {
		return &Record{Until: 5 * second, Announced: 4 * second,
			Ops: []Op{at(1, write, 1), at(2, write, 2), at(4.5, write, 3), at(6, write, 4), at(9, read, seen, afterRestore)}}
	}
	fastClock := []Skew{{Span{2 * second, 4 * second}, 60 * second}}
	for _, test := range []struct {
		name, broken string
		record       *Record
	}{
		{"a late write after a failover", "P2", &Record{Ops: []Op{at(1, write, 1, timedOut), at(2, write, 2, elsewhere), at(3, read, 1)}}},
		{"a late write at one owner", "", &Record{Ops: []Op{at(1, write, 1, timedOut), at(2, write, 2), at(3, read, 1)}}},
		{"a restore that lacks a write", "P31", toMoment(1)},
		{"a restore to the announced moment", "", toMoment(2)},
		{"a restore to the moment asked for", "", toMoment(3)},
		{"a restore that goes too far", "P31", toMoment(4)},
		{"an early expiry by a fast clock", "", &Record{Skews: fastClock, Ops: []Op{at(1, write, 1, expiring), at(3, read, 0)}}},
		{"an early expiry once it is right", "P2", &Record{Skews: fastClock, Ops: []Op{at(10, write, 1, expiring), at(11, read, 0)}}},
	} {
		r, broken := test.record, ""
		r.Words, r.Nodes, r.Cells = []string{""}, []string{"a", "b"}, []Cell{{Key: "key"}}
		for _, breach := range r.judgeHistories() {
			broken += breach.Promise
		}
		if broken != test.broken {
			fmt.Printf("%s: it breaks %q, not %q\n", test.name, broken, test.broken)
			code = 1
		}
	}
	return code
}

func testJudge() int {
	code := testRules() | testUses() | testSightings() | testHandlings() | testMessages() | testRefusals() | testStops() | testTurns()
	rng := rand.New(rand.NewSource(*seed))
	for cellType, name := range []string{"strings", "members", "counters"} {
		var sound, accused, wrong, caught int
		for range 100_000 {
			ops := makeHistory(rng, CellType(cellType))
			doctor(rng, CellType(cellType), ops)
			slices.SortFunc(ops, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
			isTrue, isFlagged := isLinearizable(CellType(cellType), 0, ops), judgeCell(CellType(cellType), slices.Clone(ops)) != nil
			count, flagged := &wrong, &caught
			if isTrue {
				count, flagged = &sound, &accused
			}
			if *count++; isFlagged {
				*flagged++
			}
		}
		fmt.Printf("%s: accused %d of %d linearizable histories, and caught %d of %d others\n", name, accused, sound, caught, wrong)
		if accused > 0 || caught < wrong*95/100 {
			code = 1
		}
	}
	return code | testUsesBySearch(rng)
}
