// Package tickets numbers a client's calls, and decides what to do after each try. See docs/tickets.md.
package tickets

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	// TryTimeout is how long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
	TryTimeout = 2 * time.Second
	// DialTimeout is how long a try waits for a connection.
	DialTimeout = time.Second
	// Patience is how long a call is tried again after its first failure. Receipts last longer.
	Patience = 30 * time.Second

	// A node refuses a request within 3 s, so a try that has lasted this long was blocked in good order.
	longestRefusal = 4 * time.Second
	// A pop with no timeout is sent again this often, since its node may be frozen or gone.
	longestWait = 30 * time.Second
)

// A Library sends the requests that the application has not asked for.
type Library interface {
	ReadClock(ctx context.Context) (time.Time, error)
	// Send sends the words, and then the key, to that key's owner.
	Send(ctx context.Context, words []string, key string) (isReply bool, err error)
}

// Run tries the calls of one pipeline until each has ended. The function try sends the calls that it is given, in
// their order, and reports to each with Replied or Failed.
func (it *Issuer) Run(ctx context.Context, calls []*Call, try func(due []*Call)) {
	it.checkClock(ctx)
	for _, stage := range stagesOf(calls) {
		if !it.shutOutLeftWrites(ctx, stage) {
			return
		}
		it.runStage(ctx, stage, try)
		if slices.ContainsFunc(stage, (*Call).endsPipeline) {
			return
		}
	}
}

// endsPipeline is also true of a flush that is still on its way, which would delete the later writes.
func (it *Call) endsPipeline() bool {
	return it.IsPending() || (it.mayHaveRun && strings.HasPrefix(it.name, "flush"))
}

// shutOutLeftWrites sends the stand-in for each given-up write that the fences of these calls would miss.
func (it *Issuer) shutOutLeftWrites(ctx context.Context, calls []*Call) bool {
	deadline := time.Now().Add(Patience)
	for _, left := range it.leftWritesBefore(calls) {
		for round := 0; ; round++ {
			isReply, err := it.library.Send(ctx, standInFor(left.call.ticket), left.key)
			if err == nil || (isReply && !isWorthRepeating(err)) {
				break
			}
			if time.Now().After(deadline) || !pause(ctx, round) {
				for _, call := range calls {
					call.cause = ctx.Err()
				}
				return false
			}
		}
		it.forget(left)
	}
	return true
}

func (it *Issuer) runStage(ctx context.Context, calls []*Call, try func(due []*Call)) {
	it.begin(calls)
	defer it.end(calls)
	mayRepeat := false
	for round, due := 0, calls; ; round++ {
		beganAt := time.Now()
		hasMessage := slices.ContainsFunc(due, (*Call).IsMessage)
		for _, call := range due {
			call.wasLastSent = false
			call.isWithMessage = hasMessage
		}
		try(due)
		if !slices.ContainsFunc(calls, (*Call).IsPending) {
			return
		}
		if round == 0 {
			mayRepeat = it.Logins.beginRepeats()
			defer it.Logins.endRepeats()
		}
		for _, call := range calls {
			if call.IsPending() && call.mayHaveRun && !call.isRead && !mayRepeat {
				call.state = givenUp
			}
		}
		if first := slices.IndexFunc(due, (*Call).IsPending); first >= 0 && time.Since(beganAt) >= TryTimeout {
			due[first].noteSlowTry()
		}
		if took := time.Since(beganAt); slices.ContainsFunc(due, func(call *Call) bool { return call.hasBlocked(took) }) {
			noteWait(calls)
		}
		due = nextTries(calls)
		isAnyPatient, now := false, time.Now()
		for _, call := range due {
			isAnyPatient = call.isPatient(now) || isAnyPatient
		}
		if !isAnyPatient || !pause(ctx, round) {
			return
		}
		for _, call := range due {
			if call.state == needsNewNumber {
				it.renumber(call)
			}
		}
	}
}

// noteSlowTry counts only a try that was sent, and has had no reply.
func (it *Call) noteSlowTry() {
	if timeout, isOfNetwork := errors.AsType[net.Error](it.cause); isOfNetwork && timeout.Timeout() && it.wasLastSent {
		it.slowTries++
	}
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
