package tickets

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ErrUncertain is in the error of a call that may or may not have run.
var ErrUncertain = errors.New("UNCERTAIN the request may or may not have run")

var (
	errOvertaken = errors.New("TRYAGAIN: nothing was changed, and a later command of the pipeline has run")

	errNotSent = errors.New("TRYAGAIN: nothing was changed, since an earlier command of the pipeline has failed")

	// These leave no receipt, so a repeat reads again.
	reads = strings.Fields(`
		bitcount bitfield_ro bitpos dump eval_ro evalsha_ro exists expiretime get getbit getrange hexists
		hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals lcs lindex
		llen lpos lrange mget object pexpiretime pfcount pttl scard sdiff sinter sintercard sismember smembers
		smismember sort_ro srandmember sscan strlen substr sunion touch ttl type xinfo xlen xpending xrange xread
		xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex
		zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion`)

	// These have no key, and so no receipt. Neither has a command with no argument.
	keyless = regexp.MustCompile(`^(acl|auth|client|cluster|clusterscan|command|config|debug|echo|flushall|flushdb|` +
		`function|hello|info|keys|latency|memory|once|ping|s?publish|pubsub|scan|script|select|slowlog|wait|.*subscribe)$`)
	// Of those, these neither change nor show any key, so a later command may pass them.
	passable    = regexp.MustCompile(`^(s?publish|ping|echo|time)$`)
	blocking    = regexp.MustCompile(`^(bl(pop|move|mpop)|brpop(lpush)?|bz(pop(min|max)|mpop)|xread(group)?)$`)
	keyIsSecond = regexp.MustCompile(`^(object|xinfo|xgroup|bitop|[lz]mpop|zunion|zinter|zdiff|[sz]intercard)$`)
	manyKeys    = regexp.MustCompile(`^(mget|mset|del|unlink|exists|touch)$`)
	script      = regexp.MustCompile(`^(eval|evalsha|fcall)(_ro)?$`)

	// Each of these says that one try has not run, and nothing of an earlier try. valkey-go strips the code ERR.
	passingRefusal = regexp.MustCompile(`^(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS|LOADING)\b`)
	lackOfRoom     = regexp.MustCompile(`^(OVERLOADED|OOM|BUSY|(ERR )?max number of clients)\b`)
	lastingRefusal = regexp.MustCompile(`^(NOAUTH|NOPERM|WRONGPASS|EXECABORT|(ERR )?(tickets need|unknown command))\b`)
	wrongNumber    = regexp.MustCompile(`^(?:UNCERTAIN|ERR)? ?(forgotten|ticket ahead) ([0-9a-fA-F]+)`)
)

// If a script's reply is lost and the next node lacks the script, this is sent under the same ticket. It gets the
// script's receipt, or leaves a receipt of its own, after which the script cannot run.
const standIn = "return redis.error_reply('NOTRUN the script has not run')"

type state int

const (
	needsTry state = iota
	needsNewNumber
	answered
	givenUp
)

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

	tag       string
	isByHash  bool
	mayBlock  bool
	isRead    bool
	isBarrier bool
	// Whether it may use keys of any tag. A gateway takes some commands with keys of many, and a script may name none.
	isWide bool
	series *series
	ticket string

	state      state
	mayHaveRun bool
	cause      error
	// The NOSCRIPT that the stand-in is sent for.
	missingScript error
	// What a node has said of a number that it would not take.
	hint    uint64
	isAhead bool
}

// NewCall makes the call of a command.
func NewCall(words []string) *Call {
	if len(words) == 0 {
		return &Call{}
	}
	name := strings.ToLower(words[0])
	if len(words) < 2 || keyless.MatchString(name) {
		return &Call{isBarrier: !passable.MatchString(name)}
	}
	call := &Call{
		HasTicket: true,
		isByHash:  strings.HasPrefix(name, "evalsha"),
		mayBlock:  blocking.MatchString(name),
		isRead:    slices.Contains(reads, name),
		isWide:    len(words) > 2 && manyKeys.MatchString(name),
	}
	position := 1
	switch {
	case script.MatchString(name) && (len(words) < 3 || words[2] == "0"):
		call.isWide = true
		return call
	case script.MatchString(name) || name == "blmpop" || name == "bzmpop":
		position = 3
	case strings.HasPrefix(name, "xread"):
		position = slices.IndexFunc(words, func(word string) bool { return strings.EqualFold(word, "streams") }) + 1
	case keyIsSecond.MatchString(name):
		position = 2
	}
	call.tag = hashTag(words[min(position, len(words)-1)])
	return call
}

// NewTransaction makes the call of a transaction from those of its commands.
func NewTransaction(queued []*Call) *Call {
	for _, call := range queued {
		if call.HasTicket {
			return &Call{HasTicket: true, tag: call.tag}
		}
	}
	return &Call{}
}

func hashTag(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, isClosed := strings.Cut(rest, "}"); isClosed && tag != "" {
		return tag
	}
	return key
}

// Prefix returns the words that go before the command in this try, and how many of its own words they replace.
func (it *Call) Prefix() (words []string, replaced int) {
	if !it.HasTicket {
		return nil, 0
	}
	ticket := it.ticket
	for _, watch := range it.Watches {
		ticket += "." + strconv.FormatUint(watch, 16)
	}
	if it.missingScript != nil {
		return []string{"ONCE", ticket, "EVAL", standIn}, 2
	}
	return []string{"ONCE", ticket}, 0
}

// IsRefusal tells whether a server's error says that the try has not run.
func IsRefusal(reply error) bool {
	text := reply.Error()
	return passingRefusal.MatchString(text) || lackOfRoom.MatchString(text) || lastingRefusal.MatchString(text) ||
		wrongNumber.MatchString(text) || strings.HasPrefix(text, "NOSCRIPT") || strings.HasPrefix(text, "SUPERSEDED")
}

// IsPassingRefusal tells whether it also says that a later try may run.
func IsPassingRefusal(reply error) bool { return passingRefusal.MatchString(reply.Error()) }

// MayHaveRun records a try that the library has made by itself, and that was not refused.
func (it *Call) MayHaveRun() { it.mayHaveRun = true }

// Failed records a try with no reply. One that isPassing is worth another try.
func (it *Call) Failed(cause error, wasSent, isPassing bool) {
	it.cause = cause
	it.mayHaveRun = it.mayHaveRun || wasSent
	it.tryAgainIf(isPassing)
}

// Replied records a server's reply, which is nil unless it is an error.
func (it *Call) Replied(reply error) {
	it.cause = reply
	if reply == nil {
		it.settle(answered)
		return
	}
	text := reply.Error()
	number := wrongNumber.FindStringSubmatch(text)
	switch {
	case number != nil && it.mayHaveRun:
		it.state = givenUp
	case number != nil:
		it.hint, _ = strconv.ParseUint(number[2], 16, 64)
		it.isAhead = number[1] == "ticket ahead"
		it.state = needsNewNumber
	case strings.HasPrefix(text, "SUPERSEDED"):
		// Another caller has given up on a later number. A try that had run would have left its receipt.
		it.hint = 0
		it.isAhead = false
		it.missingScript = nil
		it.settle(needsNewNumber)
	case strings.HasPrefix(text, "UNCERTAIN"):
		it.Failed(reply, true, true)
	case passingRefusal.MatchString(text):
		it.tryAgainIf(true)
	case lackOfRoom.MatchString(text):
		it.tryAgainIf(it.mayHaveRun)
	case lastingRefusal.MatchString(text):
		it.state = givenUp
	case strings.HasPrefix(text, "NOSCRIPT") && it.isByHash && it.mayHaveRun:
		it.missingScript = reply
		// The stand-in could not find the receipt of a script that names no key.
		it.tryAgainIf(!it.isWide)
	case strings.HasPrefix(text, "NOTRUN") && it.missingScript != nil:
		it.cause = it.missingScript
		it.settle(givenUp)
	default:
		it.settle(answered)
	}
}

func (it *Call) settle(next state) {
	it.state = next
	it.mayHaveRun = false
}

func (it *Call) tryAgainIf(isWorthIt bool) {
	it.state = givenUp
	if isWorthIt && (it.HasTicket || !it.mayHaveRun) {
		it.state = needsTry
	}
}

// IsPending tells whether the call needs another try.
func (it *Call) IsPending() bool { return it.state == needsTry || it.state == needsNewNumber }

// Failure returns the error to report after Run, or nil if the last reply stands.
func (it *Call) Failure() error {
	switch {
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
