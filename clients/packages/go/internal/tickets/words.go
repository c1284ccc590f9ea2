package tickets

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// Forever is the blocking time of a command whose timeout is 0.
const Forever = time.Duration(math.MaxInt64)

var (
	// These leave no receipt, so a repeat reads again.
	reads = setOf(`
		bitcount bitfield_ro bitpos dump eval_ro evalsha_ro exists expiretime get getbit getrange hexists
		hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals lcs lindex
		llen lpos lrange mget object pexpiretime pfcount pttl scard sdiff sinter sintercard sismember smembers
		smismember sort_ro srandmember sscan strlen substr sunion touch ttl type xinfo xlen xpending xrange xread
		xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex
		zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion`)

	// These have no key, and so no receipt. Neither has a command with no argument.
	keyless = setOf(`
		acl auth client cluster clusterscan command config debug echo flushall flushdb function hello info keys
		latency memory once ping psubscribe publish pubsub punsubscribe scan script select slowlog spublish ssubscribe
		stripewell subscribe sunsubscribe unsubscribe wait`)
	// Of those, these neither change nor show any key, so a later command may pass them.
	passable    = setOf("publish spublish ping echo time")
	keyIsSecond = setOf("object xinfo xgroup bitop lmpop zmpop zunion zinter zdiff sintercard zintercard")
	manyKeys    = setOf("mget mset del unlink exists touch")
	scripts     = setOf("eval eval_ro evalsha evalsha_ro fcall fcall_ro")
)

func setOf(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}

// Words are the words of a command. Only a few of them are ever read, so no value is copied.
type Words struct {
	Count int
	At    func(position int) string
}

// WordsOf takes words that are already text.
func WordsOf(words []string) Words {
	return Words{Count: len(words), At: func(position int) string { return words[position] }}
}

// keyPositions has the first key of a command that is not keyless, or all its keys if a gateway may divide it.
func (it Words) keyPositions(name string) (first, end, step int) {
	first = 1
	switch {
	case name == "mset":
		return 1, it.Count, 2
	case manyKeys[name]:
		return 1, it.Count, 1
	case scripts[name] || name == "blmpop" || name == "bzmpop":
		if it.Count < 4 || it.At(2) == "0" {
			return 0, 0, 1
		}
		first = 3
	case strings.HasPrefix(name, "xread"):
		first = it.streamsAt(name) + 1
	case keyIsSecond[name]:
		first = 2
	}
	return first, min(first+1, it.Count), 1
}

func (it Words) streamsAt(name string) int {
	start := 1
	if name == "xreadgroup" {
		start = 4
	}
	return it.find("streams", start, it.Count)
}

// find returns 0 if the word is not there.
func (it Words) find(word string, start, end int) int {
	for position := start; position < end; position++ {
		if strings.EqualFold(it.At(position), word) {
			return position
		}
	}
	return 0
}

// user returns the user that the command logs in as.
func (it Words) user() (name string, isLogin bool) {
	switch {
	case it.Count == 2 && strings.EqualFold(it.At(0), "auth"):
		return "default", true
	case it.Count == 3 && strings.EqualFold(it.At(0), "auth"):
		return it.At(1), true
	case it.Count > 4 && strings.EqualFold(it.At(0), "hello"):
		if option := it.find("auth", 2, it.Count-2); option > 0 {
			return it.At(option + 1), true
		}
	}
	return "", false
}

// blockingTime is how long the server may hold a command back.
func (it Words) blockingTime(name string) time.Duration {
	switch name {
	case "blpop", "brpop", "brpoplpush", "blmove", "bzpopmin", "bzpopmax":
		return it.timeoutAt(it.Count-1, time.Second)
	case "blmpop", "bzmpop":
		return it.timeoutAt(1, time.Second)
	case "xread", "xreadgroup":
		if option := it.find("block", 1, it.streamsAt(name)); option > 0 {
			return it.timeoutAt(option+1, time.Millisecond)
		}
	}
	return 0
}

func (it Words) timeoutAt(position int, unit time.Duration) time.Duration {
	timeout, err := strconv.ParseFloat(it.At(position), 64)
	switch nanos := timeout * float64(unit); {
	case err != nil || timeout < 0:
		// The server refuses it at once.
		return 0
	case nanos == 0 || nanos > float64(Forever/2):
		return Forever
	default:
		return time.Duration(nanos)
	}
}

func hashTag(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, isClosed := strings.Cut(rest, "}"); isClosed && tag != "" {
		return tag
	}
	return key
}
