package main

// Judges the history of one cell. Every rule here is one that any linearizable history obeys, so a
// breach is a proof. Each write has its own value, which lets this run in n log n, with no search
// and no history too long or too crowded to judge (Gibbons and Korach, 1997).

import (
	"cmp"
	"slices"
	"sort"
)

// How far a key's expiry may be from its time.
const expirySlack = 20_000

// A flaw is a broken rule, and the operations that prove it. The last is the one that shows it.
type flaw struct {
	promise, what string
	proof         []*Op
}

func broke(promise, what string, proof ...*Op) *flaw {
	return &flaw{promise, what, slices.DeleteFunc(proof, func(op *Op) bool { return op == nil })}
}

// A group is operations that take effect with no other in between: a write and the reads of it.
// So all of it comes before anything that was called after `first` returned... if that is outside it.
type group struct {
	write       *Op
	first, last *Op // The first to return, and the last to be called.
	next        *group
	isLinked    bool
}

func single(op *Op) *group { return &group{first: op, last: op} }

func (g *group) add(op *Op) {
	if op.Ret < g.first.Ret {
		g.first = op
	}
	if op.Call > g.last.Call {
		g.last = op
	}
}

// An order finds, among the groups that had begun by some time, the one that went on longest.
type order struct{ groups, latest []*group }

func newOrder(groups []*group) order {
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.first.Ret, b.first.Ret) })
	latest := slices.Clone(groups)
	for i := 1; i < len(latest); i++ {
		if latest[i-1].last.Call > latest[i].last.Call {
			latest[i] = latest[i-1]
		}
	}
	return order{groups, latest}
}

func (o order) latestBefore(time int64, among int) *group {
	n := sort.Search(among, func(i int) bool { return o.groups[i].first.Ret >= time })
	if n == 0 {
		return nil
	}
	return o.latest[n-1]
}

func judgeCell(cellType CellType, ops []Op) *flaw {
	var list []*Op
	for i := range ops {
		op := &ops[i]
		if op.Out == unknown {
			op.Ret = forever
		}
		if op.Out == done || op.Kind != read && op.Kind != readOther {
			list = append(list, op)
		}
	}
	slices.SortStableFunc(list, func(a, b *Op) int { return cmp.Compare(a.Ret, b.Ret) })
	switch cellType {
	case register:
		return judgeRegister(list)
	case presence:
		return judgePresence(list)
	}
	return judgeCounter(list, cellType == bank)
}

func judgeRegister(ops []*Op) *flaw {
	writes, groups := map[uint64]*Op{}, map[uint64]*group{}
	var values, singles []*group
	var removals, misses []*Op
	groupOf := func(w *Op) *group {
		if groups[w.Val] == nil {
			groups[w.Val] = &group{write: w, first: w, last: w}
			values = append(values, groups[w.Val])
		}
		return groups[w.Val]
	}
	for _, op := range ops {
		if op.Kind == write {
			writes[op.Val] = op
		}
	}
	// An uncertain write counts only if it was seen. If it was a compare-and-set, it then saw its Prev.
	replacedBy := map[uint64]*Op{}
	var see func(value uint64, by *Op) *flaw
	takeEffect := func(op *Op) *flaw {
		if op.Kind == write {
			if groups[op.Val] != nil {
				return nil
			}
			groupOf(op)
		}
		if op.Prev == 0 {
			return nil
		}
		if other := replacedBy[op.Prev]; other != nil {
			return broke("P2", "two writes replaced the same value", writes[op.Prev], other, op)
		}
		replacedBy[op.Prev] = op
		return see(op.Prev, op)
	}
	see = func(value uint64, by *Op) *flaw {
		w := writes[value]
		switch {
		case w == nil || w.Call > by.Ret:
			return broke("P10", "a value that nobody had written", w, by)
		case w.Out == refused:
			return broke("P4", "a refused write was applied", w, by)
		case w.Expires != 0 && by.Call > w.Expires+expirySlack+w.late:
			return broke("P14", "a value was seen after its expiry", w, by)
		}
		if f := takeEffect(w); f != nil {
			return f
		}
		groups[value].add(by)
		return nil
	}
	for _, op := range ops {
		var f *flaw
		switch {
		case op.Out == refused:
		case op.Kind == read && op.Val == 0:
			misses, singles = append(misses, op), append(singles, single(op))
		case op.Kind == read:
			f = see(op.Val, op)
		case op.Kind == write && op.Out == done:
			f = takeEffect(op)
		case op.Kind == remove && op.Out == done:
			removals, singles, f = append(removals, op), append(singles, single(op)), takeEffect(op)
		case op.Kind == remove || op.Kind == mayRemove:
			removals = append(removals, op)
		}
		if f != nil {
			return f
		}
	}

	// A write that names the value which it replaced follows it directly, so such a chain is one group.
	for _, g := range values {
		if g.write.Prev != 0 {
			groups[g.write.Prev].next, g.isLinked = g, true
		}
	}
	chains := singles
	for _, head := range values {
		if head.isLinked {
			continue
		}
		chain := *head
		for g := head.next; g != nil; g = g.next {
			if g.first.Ret < chain.last.Call {
				return broke("P2", "an old value was seen after a newer one", head.write, g.first, chain.last)
			}
			chain.add(g.first)
			chain.add(g.last)
		}
		chains = append(chains, &chain)
	}
	all := newOrder(chains)
	for i, b := range all.groups {
		if a := all.latestBefore(b.last.Call, i); a != nil && a.last.Call > b.first.Ret {
			what := "an old value was seen after a newer one"
			if b.write == nil {
				what = "a value was seen after it was gone"
			}
			return broke("P2", what, a.first, b.first, b.last, a.last)
		}
	}
	for _, op := range ops {
		if g := groups[op.Val]; op.Kind == readOther && g != nil && g.first.Ret < op.Call && op.Ret < g.last.Call {
			return broke("P2", "a compare failed against the current value", g.first, g.last, op)
		}
	}

	// An expiry is a removal, unless the value had surely been replaced by then.
	present := newOrder(values)
	for _, w := range ops {
		if w.Kind != write || w.Expires == 0 || w.Out == refused {
			continue
		}
		expiry := *w
		expiry.Call = max(w.Call, w.Expires-expirySlack-w.early)
		if g := groups[w.Val]; g != nil {
			later := present.latestBefore(expiry.Call, len(values))
			if later != nil && later != g && later.last.Call > g.first.Ret {
				continue
			}
			expiry.Ret = max(g.first.Ret, w.Expires+expirySlack+w.late)
		}
		removals = append(removals, &expiry)
	}
	if proof := unexplained(misses, removals, present); proof != nil {
		return broke("P2", "\"not found\" for what was saved", proof...)
	}
	return nil
}

// lateWrite finds a write that was given up at one node, and yet undid a later one that another node had
// saved. Linearizability allows that, but the key's only writer would see its value go back.
func lateWrite(ops []Op) *flaw {
	for i := range ops {
		given := &ops[i]
		if given.Kind != write || given.Out != unknown {
			continue
		}
		var later, sight *Op
		for j := range ops {
			switch op := &ops[j]; {
			case op.Out != done || op.Phase > final:
			case op.Kind == write && op.Node != given.Node && op.Call > given.Ret && (later == nil || op.Ret < later.Ret):
				later = op
			case op.Kind == read && op.Val == given.Val && (sight == nil || op.Call > sight.Call):
				sight = op
			}
		}
		if later != nil && sight != nil && sight.Call > later.Ret {
			return broke("P2", "a write that had timed out undid a later one, which another node had saved", given, later, sight)
		}
	}
	return nil
}

// unexplained finds a sight of a state that none of its causes can have brought about since the
// last proof of the contrary. The sights are in the order of their returns. An uncertain cause serves once.
func unexplained(sights, causes []*Op, contrary order) []*Op {
	slices.SortFunc(causes, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	reach, uncertain := int64(-1), 0
	for _, sight := range sights {
		for ; len(causes) > 0 && causes[0].Call <= sight.Ret; causes = causes[1:] {
			if causes[0].Ret == forever {
				uncertain++
			} else {
				reach = max(reach, causes[0].Ret)
			}
		}
		g := contrary.latestBefore(sight.Call, len(contrary.groups))
		switch {
		case g == nil || g.last.Call <= reach:
		case uncertain > 0:
			uncertain, reach = uncertain-1, max(reach, sight.Ret)
		default:
			return []*Op{g.first, g.last, sight}
		}
	}
	return nil
}

func judgePresence(ops []*Op) *flaw {
	var sights, causes [2][]*Op
	proofs := [2][]*group{{single(&Op{Call: 0, Ret: 0})}}
	for _, op := range ops {
		state := op.Val
		if op.Out == refused {
			continue
		}
		if op.Kind == read {
			sights[state] = append(sights[state], op)
		} else {
			causes[state] = append(causes[state], op)
		}
		if op.Out == done && op.Kind != mayRemove {
			proofs[state] = append(proofs[state], single(op))
		}
	}
	for state, what := range []string{"\"not found\" for what was saved", "a member was seen after it was gone"} {
		if proof := unexplained(sights[state], causes[state], newOrder(proofs[1-state])); proof != nil {
			return broke("P2", what, proof...)
		}
	}
	return nil
}

func judgeCounter(ops []*Op, hasStates bool) *flaw {
	var answered, highest []*Op
	var results []uint64
	var uncertain []int64
	counted, states := map[uint64]*Op{}, map[uint64]*Op{}
	for _, op := range ops {
		switch {
		case op.Out == unknown:
			uncertain = append(uncertain, op.Call)
		case op.Out == done:
			answered = append(answered, op)
			if op.Kind == increment {
				if other := counted[op.Val]; other != nil {
					return broke("P2", "two increments gave one number", other, op)
				}
				counted[op.Val], results = op, append(results, op.Val)
			}
		}
	}
	slices.Sort(results)
	slices.Sort(uncertain)
	// The last to be called of the increments up to each result.
	lastCalled := make([]*Op, len(results))
	for i, result := range results {
		if lastCalled[i] = counted[result]; i > 0 && lastCalled[i-1].Call > lastCalled[i].Call {
			lastCalled[i] = lastCalled[i-1]
		}
	}
	for i, op := range answered {
		if highest = append(highest, op); i > 0 && highest[i-1].Val >= op.Val {
			highest[i] = highest[i-1]
		}
		if n := sort.Search(i, func(j int) bool { return answered[j].Ret >= op.Call }); n > 0 {
			if before := highest[n-1]; before.Val > op.Val || before.Val == op.Val && op.Kind == increment {
				return broke("P2", "a counter went back", before, op)
			}
		}
		known := sort.Search(len(results), func(j int) bool { return results[j] > op.Val })
		if known > 0 && lastCalled[known-1].Call > op.Ret {
			return broke("P2", "a counter went back", op, lastCalled[known-1])
		}
		possible := sort.Search(len(uncertain), func(j int) bool { return uncertain[j] > op.Ret })
		if op.Val > uint64(known+possible) {
			return broke("P4", "a counter has more than was sent and not refused", op)
		}
		if hasStates && op.Kind == read {
			if other := states[op.Val]; other != nil && other.Prev != op.Prev {
				return broke("P13", "a bank had two states after the same transfers", other, op)
			}
			states[op.Val] = op
		}
	}
	return nil
}
