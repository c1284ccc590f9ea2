package tickets

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ErrUncertain is in the error of a call that may or may not have run.
var ErrUncertain = errors.New("UNCERTAIN the request may or may not have run")

var (
	errOvertaken = errors.New("TRYAGAIN: nothing was changed, and a later command of the pipeline has run")

	errNotSent = errors.New("TRYAGAIN: nothing was changed, since an earlier command has failed")

	// Each of these says that one try has not run, and nothing of an earlier try. valkey-go strips the code ERR.
	passingRefusal = regexp.MustCompile(`^(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS)\b`)
	// The application has to act on these, unless a try may have run.
	handedOnRefusal = regexp.MustCompile(`^(OVERLOADED|OOM|LOADING|BUSY|(ERR )?max number of clients)\b`)
	lastingRefusal  = regexp.MustCompile(`^(NOAUTH|NOPERM|WRONGPASS|EXECABORT|(ERR )?(tickets need|unknown command))\b`)
	wrongNumber     = regexp.MustCompile(`^(?:UNCERTAIN|ERR)? ?(forgotten|ticket ahead) ([0-9a-fA-F]+)`)
	// A stand-in leaves one of these as a write's receipt. The second is of a node of 0.4.0 that runs no scripts.
	shutOut = regexp.MustCompile(`^(NOTRUN |(ERR )?scripts are turned off)`)
	// A node of 0.4.0 gives no script's error the mark below. So a script gets a new number only after a node's words.
	wordsOnNumber = regexp.MustCompile(`this ticket is (behind its client's|too old to have)|ticket's number from TIME`)
)

const (
	// A node puts this before a script's own error, if that begins as a refusal does.
	scriptErrorMark = "SCRIPTERROR "

	notRun = "NOTRUN the script has not run"
	// This script settles a write when it is sent under that write's ticket. It gets the write's receipt, or leaves a
	// receipt of its own, after which the write cannot run.
	standIn = "return redis.error_reply('" + notRun + "')"
)

type state int

const (
	needsTry state = iota
	needsNewNumber
	answered
	givenUp
)

type taggedKey struct{ tag, key string }

// A Call is one command or one transaction, with all its tries.
type Call struct {
	// HasTicket is false for a command with no key, which is never sent again once it may have run.
	HasTicket bool
	// Number is the number of the ticket.
	Number uint64
	// Watches are the numbers of the WATCHes without which a transaction must not run.
	Watches []uint64
	// Index is for the caller of Run, to find the command again.
	Index int

	name string
	// The keys by which it keeps its place in a pipeline. A barrier with no ticket has one, which is empty.
	keys        []taggedKey
	keyPosition int
	// A barrier may use any key: it is a command such as FLUSHALL, or a script that names no key.
	isBarrier bool
	isRead    bool
	// Whether it writes keys of several tags, which a gateway may divide into shares.
	isDivided bool
	blocksFor time.Duration

	series *series
	fence  uint64
	ticket string

	state       state
	mayHaveRun  bool
	cause       error
	deadline    time.Time
	wasLastSent bool
	slowTries   int
	maySettle   bool
	// Whether this try is sent together with a message, which has no other try, and would end with this one.
	isWithMessage bool
	// Whether the stand-in is sent in its place, and the NOSCRIPT that it is sent for, if that is why.
	isSettling    bool
	missingScript error
	// What a node has said of a number that it would not take.
	hint    uint64
	isAhead bool
}

// NewCall makes the call of a command.
func NewCall(words Words) *Call {
	if words.Count == 0 {
		return &Call{}
	}
	name := strings.ToLower(words.At(0))
	call := &Call{name: name, HasTicket: words.Count > 1 && !keyless[name], isRead: reads[name] || name == "watch"}
	if call.HasTicket {
		first, end, step := words.keyPositions(name)
		for position := first; position < end; position += step {
			key := words.At(position)
			call.keys = append(call.keys, taggedKey{hashTag(key), key})
		}
		call.keyPosition = first
		call.blocksFor = words.blockingTime(name)
	}
	call.isBarrier = len(call.keys) == 0 && !passable[name]
	if call.isBarrier && !call.HasTicket {
		call.keys = []taggedKey{{}}
	}
	call.isDivided = !call.isRead && hasManyTags(call.keys)
	call.maySettle = call.HasTicket && !call.isRead && !call.isBarrier && !call.isDivided
	return call
}

// NewTransaction makes the call of a transaction from those of its commands. It is never in a pipeline.
func NewTransaction(queued []*Call) *Call {
	transaction := &Call{name: "exec"}
	for _, call := range queued {
		transaction.HasTicket = transaction.HasTicket || call.HasTicket
		if !call.isBarrier {
			transaction.keys = append(transaction.keys, call.keys...)
		}
	}
	transaction.isDivided = hasManyTags(transaction.keys)
	return transaction
}

func hasManyTags(keys []taggedKey) bool {
	for _, key := range keys {
		if key.tag != keys[0].tag {
			return true
		}
	}
	return false
}

func (it *Call) mayWriteAnyKey() bool { return it.HasTicket && len(it.keys) == 0 && !it.isRead }

// IsMessage tells whether it publishes. It then has no ticket, and yet must not be left to the library's retries.
func (it *Call) IsMessage() bool { return strings.HasSuffix(it.name, "publish") }

// Key returns the first key, or "" if there is none.
func (it *Call) Key() string {
	if len(it.keys) == 0 {
		return ""
	}
	return it.keys[0].key
}

// Tag returns the hash tag of the first key.
func (it *Call) Tag() string { return hashTag(it.Key()) }

// BlocksFor returns how long the server may hold this try back. A repeat of XREAD could miss entries, so only that may
// block for ever, and a pop that a message depends on.
func (it *Call) BlocksFor() time.Duration {
	switch {
	case it.isSettling || it.blocksFor == 0:
		// A slow request gets longer in each try.
		return TryTimeout<<min(it.slowTries, 3) - TryTimeout
	case it.blocksFor == Forever && !it.isRead && !it.isWithMessage:
		return longestWait
	}
	return it.blocksFor
}

// Wire returns what this try sends: the prefix, and then the command's own words from start to end.
func (it *Call) Wire(count int) (prefix []string, start, end int) {
	if !it.HasTicket {
		return nil, 0, count
	}
	if it.isSettling {
		return standInFor(it.ticket), it.keyPosition, it.keyPosition + 1
	}
	ticket := it.ticket
	for _, watch := range it.Watches {
		ticket += "." + strconv.FormatUint(watch, 16)
	}
	return []string{"ONCE", ticket}, 0, count
}

// standInFor returns the words that go before the key.
func standInFor(ticket string) []string { return []string{"ONCE", ticket, "EVAL", standIn, "1"} }

// IsRefusal tells whether a server's error says that the try has not run.
func IsRefusal(reply error) bool {
	text := reply.Error()
	return passingRefusal.MatchString(text) || handedOnRefusal.MatchString(text) || lastingRefusal.MatchString(text) ||
		wrongNumber.MatchString(text) || strings.HasPrefix(text, "NOSCRIPT") || strings.HasPrefix(text, "SUPERSEDED")
}

// IsPassingRefusal tells whether it also says that a later try may run.
func IsPassingRefusal(reply error) bool { return passingRefusal.MatchString(reply.Error()) }

// isWorthRepeating tells whether a write in doubt learns more from another try after this reply.
func isWorthRepeating(reply error) bool {
	text := reply.Error()
	isUncertain := strings.HasPrefix(text, "UNCERTAIN") && !wrongNumber.MatchString(text)
	return isUncertain || passingRefusal.MatchString(text) || handedOnRefusal.MatchString(text)
}

// MayHaveRun records a try that the library has made by itself, and that was not refused.
func (it *Call) MayHaveRun() {
	it.mayHaveRun = true
	it.wasLastSent = true
}

// Failed records a try with no reply. One that isPassing is worth another try.
func (it *Call) Failed(cause error, wasSent, isPassing bool) {
	it.cause = cause
	if wasSent {
		it.MayHaveRun()
	}
	it.tryAgainIf(isPassing)
}

// FoundNoRoom records a try that got no connection from a full pool. An outage fills the pool, so a call in doubt
// waits for room.
func (it *Call) FoundNoRoom(cause error) { it.Failed(cause, false, it.mayHaveRun) }

// Replied records a server's reply, which is nil unless it is an error.
func (it *Call) Replied(reply error) {
	it.cause = reply
	if reply == nil {
		it.settle(answered)
		return
	}
	text := reply.Error()
	number := wrongNumber.FindStringSubmatch(text)
	isSuperseded := strings.HasPrefix(text, "SUPERSEDED")
	switch {
	case scripts[it.name] && (number != nil || isSuperseded) && !wordsOnNumber.MatchString(text):
		it.settle(answered)
	case number != nil && it.mayHaveRun:
		it.state = givenUp
	case number != nil:
		it.hint, _ = strconv.ParseUint(number[2], 16, 64)
		it.isAhead = number[1] == "ticket ahead"
		it.state = needsNewNumber
	case shutOut.MatchString(text) && it.missingScript != nil:
		it.cause = it.missingScript
		it.settle(givenUp)
	case isSuperseded || (shutOut.MatchString(text) && it.mayHaveRun):
		// The number is shut out, by a fence or by the stand-in. A try that had run would have left its receipt.
		it.hint = 0
		it.isAhead = false
		it.settle(needsNewNumber)
	case strings.HasPrefix(text, "UNCERTAIN"):
		it.Failed(reply, true, true)
	case passingRefusal.MatchString(text):
		it.tryAgainIf(true)
	case handedOnRefusal.MatchString(text):
		it.tryAgainIf(it.mayHaveRun)
	case lastingRefusal.MatchString(text):
		// If the user may run no scripts, the write itself is sent again.
		it.tryAgainIf(it.isSettling && it.missingScript == nil)
		it.isSettling = false
		it.maySettle = false
	case strings.HasPrefix(text, "NOSCRIPT") && strings.HasPrefix(it.name, "evalsha") && it.mayHaveRun:
		it.missingScript = reply
		it.isSettling = true
		it.tryAgainIf(it.maySettle)
	default:
		it.settle(answered)
	}
}

func (it *Call) settle(next state) {
	it.state = next
	it.mayHaveRun = false
	it.isSettling = false
	it.missingScript = nil
}

func (it *Call) tryAgainIf(isWorthIt bool) {
	it.state = givenUp
	if isWorthIt && (it.HasTicket || !it.mayHaveRun) {
		it.state = needsTry
	}
}

// IsPending tells whether the call needs another try.
func (it *Call) IsPending() bool { return it.state == needsTry || it.state == needsNewNumber }

// hasBlocked tells whether a try that took so long has waited in good order.
func (it *Call) hasBlocked(took time.Duration) bool {
	return longestRefusal < took && took < it.blocksFor
}

// noteWait hears that a stage has blocked in good order. That is no failure, so the time begins anew. A node knows
// only of the pop that waits, and may forget the numbers of the other calls. So all are settled.
func noteWait(calls []*Call) {
	pending := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return !call.IsPending() })
	for _, call := range pending {
		call.deadline = time.Time{}
		call.isSettling = call.isSettling || (len(pending) > 1 && call.needsSettling())
	}
}

// isPatient tells whether it has time for another try.
func (it *Call) isPatient(now time.Time) bool {
	if it.deadline.IsZero() {
		it.deadline = now.Add(Patience)
	}
	return !now.After(it.deadline)
}

// A scriptError is a script's own error, without its mark.
type scriptError string

func (it scriptError) Error() string { return string(it) }

// RedisError makes it a server's error to go-redis.
func (scriptError) RedisError() {}

// Failure returns the error to report after Run, or nil if the last reply stands.
func (it *Call) Failure() error {
	switch {
	case it.state == answered && it.cause != nil && strings.HasPrefix(it.cause.Error(), scriptErrorMark):
		return scriptError(strings.TrimPrefix(it.cause.Error(), scriptErrorMark))
	case it.state == answered:
		return nil
	case it.mayHaveRun && IsRefusal(it.cause):
		// Nothing may mistake this for the refusal, so the error does not wrap it.
		return fmt.Errorf("%w (a later try got %s)", ErrUncertain, it.cause.Error())
	case it.mayHaveRun:
		return fmt.Errorf("%w: %w", ErrUncertain, it.cause)
	case it.cause == nil:
		return errNotSent
	case it.state == needsNewNumber:
		return errors.New("TRYAGAIN: nothing was changed, since the ticket's number was refused")
	}
	return it.cause
}
