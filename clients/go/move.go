// An application that goes on through a move between two clusters. See docs/data.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

const (
	playerCount      = 400
	moveWorkers      = 8
	sessionLife      = 2 * time.Second
	giveUpAfter      = 45 * time.Second
	pauseBetweenTurn = 2 * time.Millisecond
)

// The script can be sent again after a lost reply. The replication stream gets a bare HINCRBY, which cannot.
var payScript = redis.NewScript(`
if tonumber(redis.call('HGET', KEYS[1], 'turn') or 0) == ARGV[1] - 1 then
  redis.call('HINCRBY', KEYS[1], 'gold', ARGV[2])
  redis.call('HINCRBY', KEYS[1], 'turn', 1)
end
return redis.call('HMGET', KEYS[1], 'turn', 'gold')`)

// A copy that has let the session expire early would make a new one of this write, with no token.
var visitScript = redis.NewScript(`
if redis.call('EXISTS', KEYS[1]) == 0 then return {} end
redis.call('HSET', KEYS[1], 'seen', ARGV[1])
redis.call('PEXPIRE', KEYS[1], ARGV[2])
return redis.call('HMGET', KEYS[1], 'user', 'token')`)

// The two clusters. Only one serves at a time, and the other refuses with an error that changes nothing.
type sides struct {
	clusters [2]*redis.ClusterClient
	current  atomic.Int32
	// The longest that any request has taken since the last report, with its retries.
	longestMs atomic.Int64
	requests  atomic.Int64
}

// Sends a request, which must be safe to repeat, until one side answers it.
func (s *sides) do(request func(*redis.ClusterClient) error) error {
	start := time.Now()
	for {
		side := s.current.Load()
		err := request(s.clusters[side])
		if err == nil {
			took := time.Since(start).Milliseconds()
			for seen := s.longestMs.Load(); took > seen && !s.longestMs.CompareAndSwap(seen, took); {
				seen = s.longestMs.Load()
			}
			s.requests.Add(1)
			return nil
		}
		if time.Since(start) > giveUpAfter {
			return err
		}
		if redis.HasErrorPrefix(err, "NOPERM") || redis.HasErrorPrefix(err, "LOADING") {
			s.current.CompareAndSwap(side, 1-side)
		} else {
			s.clusters[side].ReloadState(context.Background())
		}
		time.Sleep(10 * time.Millisecond)
	}
}

type player struct {
	number, turn, gold int
	token              string
	// The session cannot expire before this.
	safeUntil time.Time
}

func (p *player) pay(ctx context.Context, s *sides) error {
	p.turn++
	amount := 1 + (p.turn*7+p.number)%9
	p.gold += amount
	var got []any
	err := s.do(func(c *redis.ClusterClient) (err error) {
		got, err = payScript.Run(ctx, c, []string{fmt.Sprint("balance:", p.number)}, p.turn, amount).Slice()
		return err
	})
	if err == nil && (got[0] != strconv.Itoa(p.turn) || got[1] != strconv.Itoa(p.gold)) {
		return fmt.Errorf("balance:%d has %v, and not turn %d with %d", p.number, got, p.turn, p.gold)
	}
	return err
}

func (p *player) visit(ctx context.Context, s *sides) error {
	key, start := fmt.Sprint("session:", p.number), time.Now()
	var got []any
	err := s.do(func(c *redis.ClusterClient) (err error) {
		got, err = visitScript.Run(ctx, c, []string{key}, p.turn, sessionLife.Milliseconds()).Slice()
		return err
	})
	switch {
	case err != nil:
		return err
	case len(got) == 0 && time.Now().Before(p.safeUntil):
		return fmt.Errorf("%s has gone before its time", key)
	case len(got) == 0:
		p.token = fmt.Sprint("token:", p.number, ":", p.turn)
		err = s.do(func(c *redis.ClusterClient) error {
			_, err := c.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.HSet(ctx, key, "user", p.number, "token", p.token)
				pipe.PExpire(ctx, key, sessionLife)
				return nil
			})
			return err
		})
	case got[0] != strconv.Itoa(p.number) || got[1] != p.token:
		return fmt.Errorf("%s has %v, and not %s", key, got, p.token)
	}
	p.safeUntil = start.Add(sessionLife - time.Millisecond)
	return err
}

// One turn of each of a worker's players. Some leave a key behind that nothing renews.
func playRound(ctx context.Context, s *sides, players []player) error {
	for index := range players {
		p := &players[index]
		if err := errors.Join(p.pay(ctx, s), p.visit(ctx, s)); err != nil {
			return err
		}
		if (p.turn+p.number)%10 == 0 {
			key := fmt.Sprint("guest:", p.number, ":", p.turn)
			if err := s.do(func(c *redis.ClusterClient) error { return c.Set(ctx, key, 1, time.Second).Err() }); err != nil {
				return err
			}
		}
		time.Sleep(pauseBetweenTurn)
	}
	return nil
}

// Plays without a break. For each line of input it checks every player once more, and then prints `OK`, the side
// that serves, the requests so far and the longest in milliseconds, or else `ERROR` and what went wrong.
func runMove(addresses []string) {
	logging.Disable()
	ctx, s := context.Background(), &sides{}
	for side := range s.clusters {
		s.clusters[side] = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs:                      strings.Split(addresses[side], ","),
			DialTimeout:                time.Second,
			ReadTimeout:                3 * time.Second,
			ClusterStateReloadInterval: time.Second,
		})
	}
	var rounds [moveWorkers]atomic.Int64
	var failure atomic.Pointer[error]
	var once sync.Once
	for worker := range rounds {
		players := make([]player, playerCount/moveWorkers)
		for index := range players {
			players[index].number = worker*len(players) + index
		}
		go func(done *atomic.Int64) {
			for failure.Load() == nil {
				if err := playRound(ctx, s, players); err != nil {
					once.Do(func() { failure.Store(&err) })
				}
				done.Add(1)
			}
		}(&rounds[worker])
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var wanted [moveWorkers]int64
		for worker := range rounds {
			wanted[worker] = rounds[worker].Load() + 2
		}
		for worker := range rounds {
			for rounds[worker].Load() < wanted[worker] && failure.Load() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
		if err := failure.Load(); err != nil {
			fmt.Printf("ERROR %q\n", *err)
		} else {
			fmt.Println("OK", s.current.Load(), s.requests.Load(), s.longestMs.Swap(0))
		}
	}
}
