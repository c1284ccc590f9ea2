// Package tickets numbers a client's calls, and decides what to do after each try. See docs/tickets.md.
package tickets

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// TryTimeout is how long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
	TryTimeout = 2 * time.Second
	// DialTimeout is how long a try waits for a connection.
	DialTimeout = time.Second
	// Patience is how long a call is tried again after its first failure. Receipts last longer.
	Patience = 30 * time.Second

	clockLifetime = time.Minute
)

// An Issuer gives out the tickets of one client.
type Issuer struct {
	readClock func(context.Context) (time.Time, error)

	mutex  sync.Mutex
	series *series
	// A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
	// takes that series again, which frees the last one's receipt.
	spares []*series
	// The cluster's time was clusterMicros at the local instant anchor.
	clusterMicros int64
	anchor        time.Time
	nextReading   time.Time
}

// A series is the rising numbers of one id. A client begins a new series if its numbers must go back.
type series struct {
	client, last, fence uint64
	// The numbers of the calls that have not ended, in rising order.
	waiting []uint64
}

// NewIssuer takes a function that sends TIME. The local clock stands in only while that fails.
func NewIssuer(readClock func(context.Context) (time.Time, error)) *Issuer {
	now := time.Now()
	first := &series{client: rand.Uint64()}
	return &Issuer{readClock: readClock, series: first, clusterMicros: now.UnixMicro(), anchor: now}
}

// Run tries the calls of one pipeline until each has ended. The function try sends the calls that it is given, in
// their order, and reports to each with Replied or Failed.
func (it *Issuer) Run(ctx context.Context, calls []*Call, try func(pending []*Call)) {
	it.checkClock(ctx)
	for _, stage := range stagesOf(calls) {
		if it.runStage(ctx, stage, try); slices.ContainsFunc(stage, (*Call).IsPending) {
			return
		}
	}
}

// stagesOf divides a pipeline. A read that is sent again must not see a later write of its pipeline, so such a write
// goes in a later stage. Nothing passes a command with no key, such as FLUSHALL, so it shares no stage with keys.
func stagesOf(calls []*Call) [][]*Call {
	if len(calls) == 1 {
		return [][]*Call{calls}
	}
	stages := [][]*Call{nil}
	isAnyWide := slices.ContainsFunc(calls, func(call *Call) bool { return call.isWide })
	latest, isReading := map[string]int{}, map[string]bool{}
	floor := 0
	for index, call := range calls {
		if index > 0 && call.isBarrier != calls[index-1].isBarrier {
			floor = len(stages)
		}
		stage := max(len(stages)-1, floor)
		if tag := call.tag; call.HasTicket {
			if isAnyWide {
				tag = ""
			}
			if isReading[tag] && !call.isRead {
				latest[tag]++
			}
			isReading[tag] = call.isRead
			latest[tag] = max(latest[tag], floor)
			stage = latest[tag]
		}
		if stage == len(stages) {
			stages = append(stages, nil)
		}
		stages[stage] = append(stages[stage], call)
	}
	return stages
}

func (it *Issuer) runStage(ctx context.Context, calls []*Call, try func(pending []*Call)) {
	for _, call := range calls {
		it.begin(call)
	}
	defer func() {
		for _, call := range calls {
			it.end(call)
		}
	}()
	var deadline time.Time
	for round, pending := 0, calls; ; round++ {
		try(pending)
		if pending = unfinished(calls); len(pending) == 0 {
			return
		}
		if round == 0 {
			deadline = time.Now().Add(Patience)
		}
		if time.Now().After(deadline) || !pause(ctx, round) {
			return
		}
		for _, call := range pending {
			if call.state == needsNewNumber {
				it.renumber(call)
			}
		}
	}
}

// unfinished returns the calls to try again. It ends those that would now run after a later call on the same keys.
func unfinished(calls []*Call) (pending []*Call) {
	if !slices.ContainsFunc(calls, (*Call).IsPending) {
		return nil
	}
	answeredTags := map[string]bool{}
	for _, call := range slices.Backward(calls) {
		switch {
		case call.state == answered && call.HasTicket:
			answeredTags[call.tag] = true
		case call.IsPending() && answeredTags[call.tag] && !call.mayHaveRun:
			call.state, call.cause = givenUp, errOvertaken
		case call.IsPending():
			pending = append(pending, call)
		}
	}
	slices.Reverse(pending)
	return pending
}

// pause waits between two tries, and tells whether the caller still wants an answer.
func pause(ctx context.Context, round int) bool {
	if round > 0 {
		longest := 5 * time.Millisecond << min(round, 6)
		select {
		case <-ctx.Done():
		case <-time.After(longest/2 + rand.N(longest/2)):
		}
	}
	return ctx.Err() == nil
}

func (it *Issuer) checkClock(ctx context.Context) {
	it.mutex.Lock()
	isDue := time.Now().After(it.nextReading)
	// Until the first reading has ended, every caller makes one. Later ones fall to a single caller.
	if isDue && !it.nextReading.IsZero() {
		it.nextReading = time.Now().Add(clockLifetime)
	}
	it.mutex.Unlock()
	if !isDue {
		return
	}
	reading, err := it.readClock(ctx)
	it.mutex.Lock()
	defer it.mutex.Unlock()
	if err != nil {
		it.nextReading = time.Now().Add(TryTimeout)
		return
	}
	it.setClock(reading.UnixMicro())
	it.nextReading = time.Now().Add(clockLifetime)
}

func (it *Issuer) setClock(micros int64) {
	it.clusterMicros = micros
	it.anchor = time.Now()
}

func (it *Issuer) now() uint64 {
	return uint64(it.clusterMicros + time.Since(it.anchor).Microseconds())
}

func (it *Issuer) begin(call *Call) {
	if !call.HasTicket {
		return
	}
	it.mutex.Lock()
	defer it.mutex.Unlock()
	own := it.series
	if call.mayBlock {
		own = &series{client: rand.Uint64()}
		if last := len(it.spares) - 1; last >= 0 {
			own = it.spares[last]
			it.spares = it.spares[:last]
		}
	}
	own.last = max(own.last+1, it.now())
	own.waiting = append(own.waiting, own.last)
	call.series = own
	call.Number = own.last
	call.ticket = fmt.Sprintf("%x.%x.%x.%x", own.client, own.last, own.waiting[0], own.fence)
}

func (it *Issuer) end(call *Call) {
	if !call.HasTicket {
		return
	}
	it.mutex.Lock()
	defer it.mutex.Unlock()
	own := call.series
	if index, isFound := slices.BinarySearch(own.waiting, call.Number); isFound {
		own.waiting = slices.Delete(own.waiting, index, index+1)
	}
	// A try may still be on its way, and must not undo a later write.
	if call.mayHaveRun {
		own.fence = max(own.fence, call.Number)
	}
	if call.mayBlock {
		it.spares = append(it.spares, own)
	}
}

func (it *Issuer) renumber(call *Call) {
	it.end(call)
	it.mutex.Lock()
	if call.isAhead && (call.mayBlock || call.series == it.series) {
		it.series = &series{client: rand.Uint64()}
		it.spares = nil
		it.setClock(int64(call.hint))
	} else if !call.isAhead && call.hint > it.now() {
		it.setClock(int64(call.hint))
	}
	it.mutex.Unlock()
	it.begin(call)
	call.state = needsTry
}
