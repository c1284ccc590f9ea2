package tickets

import "slices"

// A lane keeps the receipts of this many writes, so a fault leaves none of them uncertain. And go-redis gives all the
// replies of a stage one deadline.
const largestStage = 4096

// mustAwait tells whether a call must wait for the end of an earlier one on its keys, and cannot just be sent behind
// it. A read has no receipt, so its repeat would see a later write. A divided write cannot be settled.
func (it *Call) mustAwait(earlier *Call) bool {
	return !it.isRead && (earlier.isRead || earlier.isDivided || it.isDivided)
}

// phase must be equal for two neighbours to be sent together, since nothing passes a barrier, in either direction.
func (it *Call) phase() [3]bool {
	return [3]bool{it.isBarrier, it.isBarrier && it.HasTicket, it.isBarrier && it.isRead}
}

// followsAll tells whether it passes no earlier call of any tag: it may publish news of that call, or wait for its
// effects.
func (it *Call) followsAll() bool {
	return len(it.keys) == 0 || it.blocksFor > 0 || (scripts[it.name] && !it.isRead)
}

// stagesOf divides a pipeline. Each stage is sent once the one before it has ended.
func stagesOf(calls []*Call) [][]*Call {
	if len(calls) == 1 {
		return [][]*Call{calls}
	}
	type placed struct {
		call  *Call
		stage int
	}
	stages := [][]*Call{nil}
	latest := map[string]placed{}
	floor := 0
	// Messages and divided writes cannot be settled. So a pop with no timeout waits for their replies, which the end of
	// its try would drop. And a divided write must not grow old behind any pop.
	afterUnsettleable, afterPops := 0, 0
	for index, call := range calls {
		if index > 0 && (call.phase() != calls[index-1].phase() || index%largestStage == 0) {
			floor = len(stages)
		}
		stage := floor
		if call.followsAll() {
			stage = max(floor, len(stages)-1)
		}
		if call.blocksFor == Forever {
			stage = max(stage, afterUnsettleable)
		}
		if call.isDivided {
			stage = max(stage, afterPops)
		}
		for _, key := range call.keys {
			if earlier, isFound := latest[key.tag]; isFound && call.mustAwait(earlier.call) {
				stage = max(stage, earlier.stage+1)
			} else {
				stage = max(stage, earlier.stage)
			}
		}
		for _, key := range call.keys {
			latest[key.tag] = placed{call, stage}
		}
		if call.blocksFor > 0 {
			floor = stage
			afterPops = stage + 1
		}
		if call.IsMessage() || call.isDivided {
			afterUnsettleable = max(afterUnsettleable, stage+1)
		}
		if stage == len(stages) {
			stages = append(stages, nil)
		}
		stages[stage] = append(stages[stage], call)
	}
	return stages
}

type tagSet map[string]bool

func (it tagSet) add(call *Call) {
	for _, key := range call.keys {
		it[key.tag] = true
	}
}

func (it tagSet) meets(call *Call) bool {
	return slices.ContainsFunc(call.keys, func(key taggedKey) bool { return it[key.tag] })
}

func (it *Call) needsSettling() bool { return it.IsPending() && it.mayHaveRun && it.maySettle }

// nextTries returns the calls of a stage to send next, in the order in which to send them.
//
// A write that has not run must not run behind a later call on its keys. If lost replies leave that open, the writes
// in doubt are settled first, and the last one first, so that no late try can run behind a write that was shut out.
func nextTries(calls []*Call) (due []*Call) {
	answeredTags, doubted, unclear, held := tagSet{}, tagSet{}, tagSet{}, tagSet{}
	for _, call := range slices.Backward(calls) {
		switch {
		case call.state == answered:
			answeredTags.add(call)
		case call.IsPending() && !call.mayHaveRun && answeredTags.meets(call):
			call.state = givenUp
			call.cause = errOvertaken
		case call.IsPending():
			isFollowed := answeredTags.meets(call) || doubted.meets(call)
			if call.isSettling || (isFollowed && !call.isRead) {
				unclear.add(call)
			}
			if call.needsSettling() {
				doubted.add(call)
			}
		}
	}
	for _, call := range slices.Backward(calls) {
		if call.needsSettling() && unclear.meets(call) {
			call.isSettling = true
			held.add(call)
			due = append(due, call)
		}
	}
	return append(due, notBehindStandIns(calls, held)...)
}

// notBehindStandIns returns the pending calls that are of no held tag, and that would pass no held call which they
// must follow.
func notBehindStandIns(calls []*Call, held tagSet) (due []*Call) {
	isAnyHeld, isPopHeld := false, false
	for _, call := range calls {
		switch {
		case !call.IsPending():
		case isPopHeld || (isAnyHeld && call.followsAll()) || held.meets(call):
			held.add(call)
			isAnyHeld = true
			isPopHeld = isPopHeld || call.blocksFor > 0
		default:
			due = append(due, call)
		}
	}
	return due
}
