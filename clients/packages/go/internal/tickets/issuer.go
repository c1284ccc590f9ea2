package tickets

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	clockLifetime = time.Minute
	// How many tags' given-up writes are remembered, and how many of each tag.
	mostLeftTags  = 10_000
	mostLeftOfTag = 1_000
)

// An Issuer gives out the tickets of one client, and remembers the writes that it has given up.
type Issuer struct {
	Logins  *Logins
	library Library

	mutex  sync.Mutex
	series *series
	// A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
	// takes that series again, which frees the last one's receipt.
	spares []*series
	// The writes that were given up, and may yet take effect, by their tags.
	left map[string][]leftWrite
	// The cluster's time was clusterMicros at the local instant anchor.
	clusterMicros int64
	anchor        time.Time
	nextReading   time.Time
}

// A leftWrite is a given-up write, in the slot of one of its keys.
type leftWrite struct {
	taggedKey
	call *Call
}

// A series is the rising numbers of one id. A client begins a new series if its numbers must go back.
type series struct {
	client, last, givenUp uint64
	// The numbers of the calls that have not ended, and of those of them that a gateway may divide.
	waiting, divided openNumbers
}

// fence stays under each divided write, of which it could shut out one share after another has run.
func (it *series) fence() uint64 {
	if len(it.divided.rising) == 0 {
		return it.givenUp
	}
	return min(it.givenUp, it.divided.rising[0]-1)
}

// openNumbers finds its lowest number at once. Numbers are added in rising order, and removed in any.
type openNumbers struct {
	rising  []uint64
	removed map[uint64]bool
}

func (it *openNumbers) remove(number uint64) {
	if number != it.rising[0] {
		if it.removed == nil {
			it.removed = map[uint64]bool{}
		}
		it.removed[number] = true
		if len(it.removed) > len(it.rising)/2+64 {
			it.rising = slices.DeleteFunc(it.rising, func(other uint64) bool { return it.removed[other] })
			it.removed = nil
		}
		return
	}
	for it.rising = it.rising[1:]; len(it.rising) > 0 && it.removed[it.rising[0]]; it.rising = it.rising[1:] {
		delete(it.removed, it.rising[0])
	}
}

// NewIssuer goes by the local clock only while the library cannot read the cluster's.
func NewIssuer(library Library, logins *Logins) *Issuer {
	own := &Issuer{Logins: logins, library: library, series: &series{client: rand.Uint64()}}
	own.left = map[string][]leftWrite{}
	own.setClock(time.Now().UnixMicro())
	return own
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
	reading, err := it.library.ReadClock(ctx)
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

func (it *Issuer) begin(calls []*Call) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	for _, call := range calls {
		if call.HasTicket {
			it.beginOne(call)
		}
	}
}

func (it *Issuer) beginOne(call *Call) {
	own := it.series
	if call.blocksFor > 0 {
		own = &series{client: rand.Uint64()}
		if last := len(it.spares) - 1; last >= 0 {
			own = it.spares[last]
			it.spares = it.spares[:last]
		}
	}
	own.last = max(own.last+1, it.now())
	own.waiting.rising = append(own.waiting.rising, own.last)
	if call.isDivided {
		own.divided.rising = append(own.divided.rising, own.last)
	}
	call.series = own
	call.Number = own.last
	call.fence = own.fence()
	call.ticket = fmt.Sprintf("%x.%x.%x.%x", own.client, own.last, own.waiting.rising[0], call.fence)
}

func (it *Issuer) end(calls []*Call) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	for _, call := range calls {
		if call.HasTicket {
			it.endOne(call)
		}
	}
}

func (it *Issuer) endOne(call *Call) {
	own := call.series
	own.waiting.remove(call.Number)
	if call.isDivided {
		own.divided.remove(call.Number)
	}
	if call.blocksFor > 0 {
		it.spares = append(it.spares, own)
	}
	switch {
	case call.isRead:
	case call.mayHaveRun:
		// A try may still be on its way, or waiting at a node, and must not undo a later write.
		own.givenUp = max(own.givenUp, call.Number)
		it.remember(call)
	case call.state == answered && len(it.left) > 0:
		isShutOut := func(left leftWrite) bool { return left.call.series == own && left.call.Number <= call.fence }
		for _, key := range call.keys {
			it.forgetAll(key.tag, isShutOut)
		}
	}
}

func (it *Issuer) remember(call *Call) {
	for _, key := range call.keys {
		ofTag := it.left[key.tag]
		if len(ofTag) == 0 || ofTag[len(ofTag)-1].call != call {
			it.left[key.tag] = append(ofTag[max(0, len(ofTag)-mostLeftOfTag):], leftWrite{key, call})
		}
	}
	if len(it.left) > mostLeftTags {
		it.forgetOlderHalf()
	}
}

func (it *Issuer) forgetOlderHalf() {
	latestOf := func(ofTag []leftWrite) uint64 { return ofTag[len(ofTag)-1].call.Number }
	var numbers []uint64
	for _, ofTag := range it.left {
		numbers = append(numbers, latestOf(ofTag))
	}
	slices.Sort(numbers)
	maps.DeleteFunc(it.left, func(_ string, ofTag []leftWrite) bool { return latestOf(ofTag) <= numbers[len(numbers)/2] })
}

func (it *Issuer) forget(shutOut leftWrite) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	it.forgetAll(shutOut.tag, func(left leftWrite) bool { return left == shutOut })
}

func (it *Issuer) forgetAll(tag string, isShutOut func(leftWrite) bool) {
	if rest := slices.DeleteFunc(it.left[tag], isShutOut); len(rest) > 0 {
		it.left[tag] = rest
	} else {
		delete(it.left, tag)
	}
}

// leftWritesBefore returns each given-up write that the fences of these calls would not shut out.
func (it *Issuer) leftWritesBefore(calls []*Call) (missed []leftWrite) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	if len(it.left) == 0 {
		return nil
	}
	hasOwnSeries := map[string]bool{}
	if slices.ContainsFunc(calls, (*Call).mayWriteAnyKey) {
		for tag := range it.left {
			hasOwnSeries[tag] = false
		}
	}
	for _, call := range calls {
		for _, key := range call.keys {
			if !call.isRead && it.left[key.tag] != nil {
				hasOwnSeries[key.tag] = hasOwnSeries[key.tag] || call.blocksFor > 0
			}
		}
	}
	for tag, isApart := range hasOwnSeries {
		for _, left := range it.left[tag] {
			if isApart || left.call.series != it.series || left.call.Number > it.series.fence() {
				missed = append(missed, left)
			}
		}
	}
	return missed
}

func (it *Issuer) renumber(call *Call) {
	it.mutex.Lock()
	defer it.mutex.Unlock()
	it.endOne(call)
	if call.isAhead && (call.blocksFor > 0 || call.series == it.series) {
		it.series = &series{client: rand.Uint64()}
		it.spares = nil
		it.setClock(int64(call.hint))
	} else if !call.isAhead && call.hint > it.now() {
		it.setClock(int64(call.hint))
	}
	it.beginOne(call)
	call.state = needsTry
}
