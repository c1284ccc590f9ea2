package main

// Tests the judges of an application's uses, and of sightings of the map.

import (
	"fmt"
	"math/rand"
	"strings"
)

func expectBreaches(name, expected string, breaches []Breach) (code int) {
	var found []string
	for _, it := range breaches {
		found = append(found, it.Promise+" "+it.What)
	}
	if len(found) != min(len(expected), 1) || !strings.HasPrefix(strings.Join(found, ""), expected) {
		fmt.Printf("%s: it breaks %q, not %q\n", name, found, expected)
		return 1
	}
	return 0
}

// testUses gives each rule a history that breaks it, and like ones that do not. Use number i is at 10i seconds.
func testUses() (code int) {
	counted := func(to uint64) Use { return Use{Type: counter, Kind: increment, Val: to} }
	sawCount := func(value uint64) Use { return Use{Type: counter, Val: value} }
	wrote := func(value uint64) Use { return Use{Kind: write, Val: value} }
	saw := func(value uint64) Use { return Use{Val: value} }
	paid := func(value, over uint64) Use { return Use{Kind: write, Val: value, IsWatched: true, Watched: over} }
	with := func(out Outcome, u Use) Use {
		if u.Out = out; out == unknown {
			u.Error = "timeout"
		}
		return u
	}
	for _, test := range []struct {
		name, broken string
		fault        Class // It meets the second use alone.
		uses         []Use
	}{
		{"increments in a drain", "", harmless, []Use{counted(1), counted(2), sawCount(2)}},
		{"a double in a drain", "P54 " + doubledWrite, harmless, []Use{counted(1), counted(3), counted(4)}},
		{"a double that only a read shows", "P54 " + doubledWrite, harmless, []Use{counted(1), sawCount(2)}},
		{"a double in a planned stop", "P55 " + doubledWrite, stopped, []Use{counted(1), counted(3)}},
		{"a double in a crash", "P56 " + doubledWrite, destroyed, []Use{counted(1), counted(3), counted(4)}},
		{"a double beside a host that is out", "P56 " + doubledWrite, away, []Use{counted(1), counted(3)}},
		{"a double long after a crash", "P54 " + doubledWrite, destroyed, []Use{counted(1), counted(2), counted(4)}},
		{"an increment that a crash loses", "P56 " + lostWrite, destroyed, []Use{counted(1), counted(1)}},
		{"an error in a drain", "P57", harmless, []Use{counted(1), with(unknown, counted(0))}},
		{"an error long after a stop", "P57", stopped, []Use{saw(0), saw(0), with(unknown, saw(0))}},
		{"a failed increment that did not run", "", stopped, []Use{counted(1), with(unknown, counted(0)), counted(2)}},
		{"a failed increment that ran", "", stopped, []Use{counted(1), with(unknown, counted(0)), counted(3)}},
		{"a failed increment that ran twice", "P54 " + doubledWrite, stopped, []Use{counted(1), with(unknown, counted(0)), counted(3), counted(5)}},
		{"the same in a crash", "P54 " + doubledWrite, destroyed, []Use{counted(1), with(unknown, counted(0)), counted(4)}},
		{"a session that goes back", "P54 " + lostWrite, harmless, []Use{wrote(1), wrote(2), saw(1)}},
		{"a session that a crash loses", "P56 " + lostWrite, destroyed, []Use{wrote(1), saw(0)}},
		{"a failed write that ran", "", stopped, []Use{wrote(1), with(unknown, wrote(2)), saw(2), saw(2)}},
		{"a failed write that ran twice", "P54 " + lostWrite, stopped, []Use{wrote(1), with(unknown, wrote(2)), saw(2), wrote(3), saw(2)}},
		{"a purchase", "", harmless, []Use{wrote(1), paid(2, 1), saw(2)}},
		{"a purchase that a rival stops", "", harmless, []Use{wrote(1), with(refused, paid(2, 0)), saw(1)}},
		{"a lost watch in a drain", "P54 " + lostWatch, harmless, []Use{wrote(1), paid(2, 0), saw(2)}},
		{"a lost watch in a planned stop", "P55 " + lostWatch, stopped, []Use{wrote(1), paid(2, 0)}},
		{"a lost watch in a crash", "P56 " + lostWatch, destroyed, []Use{wrote(1), paid(2, 0)}},
		{"a conflict that ran", "P54 " + appliedConflict, stopped, []Use{wrote(1), with(refused, paid(2, 1)), saw(2)}},
		{"a conflict that counted", "P54 " + appliedConflict, stopped, []Use{counted(1), with(refused, counted(0)), counted(3)}},
		{"a conflict that ran in a crash", "P54 " + appliedConflict, destroyed, []Use{wrote(1), with(refused, paid(2, 1)), saw(2)}},
	} {
		r := &Record{Uses: test.uses, Notes: map[string]int{}, Faults: []Fault{{Class: test.fault, Start: 9 * second, End: 11 * second}}}
		for i := range int64(len(r.Uses)) {
			r.Uses[i].Span = Span{10 * i * second, (10*i + 1) * second}
		}
		code |= expectBreaches(test.name, test.broken, r.judgeUses())
	}
	quiet := &Record{Uses: []Use{with(unknown, counted(0))}, Faults: []Fault{{Class: stopped, End: forever}}, HasQuietStops: true}
	code |= expectBreaches("an error in a planned stop beside a spare host", "P73", quiet.judgeUses())
	r := newRecord()
	r.Faults = []Fault{{Class: destroyed, End: second}, {Class: away, Start: 9 * second, End: 11 * second}}
	r.Uses = []Use{wrote(1), {Span: Span{10 * second, 11 * second}, Kind: write, Val: 2, IsWatched: true}}
	return code | expectBreaches("a watch that a pause ends, long after a crash", "P56 "+lostWatch, r.judgeUses())
}

// testUsesBySearch compares the judge with the exhaustive search, on histories in a planned stop. There a
// request runs at most once, so the two must always agree.
func testUsesBySearch(rng *rand.Rand) (code int) {
	var sound, wrong, disputed int
	for range 50_000 {
		cellType := oneOf(rng, register, counter)
		ops, r := makeHistory(rng, cellType), &Record{Faults: []Fault{{Class: stopped, End: forever}}}
		doctor(rng, cellType, ops)
		for i := range ops {
			op := &ops[i]
			op.Call = int64(2 * i)
			op.Ret = op.Call + 1
			if op.Out != done {
				op.Prev = 0
			}
			// The game deletes nothing.
			if op.Kind == remove {
				op.Kind = read
			}
			r.Uses = append(r.Uses, Use{Span: Span{op.Call, op.Ret}, Type: cellType, Kind: op.Kind, Out: op.Out, Val: op.Val, IsWatched: op.Prev != 0, Watched: op.Prev})
		}
		isTrue := isLinearizable(cellType, 0, ops)
		if isTrue {
			sound++
		} else {
			wrong++
		}
		if isTrue != (len(r.judgeUses()) == 0) {
			disputed++
		}
	}
	fmt.Printf("uses: of %d linearizable histories and %d others, %d were judged wrongly\n", sound, wrong, disputed)
	return min(disputed, 1)
}

func testSightings() (code int) {
	seen := func(version, rate uint64) Sighting { return Sighting{Version: version, RepairRate: rate} }
	// Rate 2 was asked for after rate 1 was confirmed, and at the same time as rate 3.
	changes := []RateChange{{Span{1, 2}, 1}, {Span{3, 6}, 2}, {Span{4, 5}, 3}}
	for _, test := range []struct {
		name, broken string
		sightings    []Sighting
	}{
		{"a controller that lags", "", []Sighting{seen(8, 2), seen(7, 1), seen(9, 2)}},
		{"a fork", "P59", []Sighting{seen(7, 1), seen(8, 2), seen(9, 1)}},
		{"concurrent changes", "", []Sighting{seen(8, 3), seen(9, 2)}},
		{"a change that timed out, and was made later", "", []Sighting{seen(8, 2), seen(9, 4)}},
		{"a second cluster", "P64", []Sighting{seen(8, 1), {Cluster: "another", Version: 9}}},
	} {
		code |= expectBreaches(test.name, test.broken, (&Record{Sightings: test.sightings, RateChanges: changes}).judgeSightings())
	}
	return code
}
