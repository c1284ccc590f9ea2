// Player is the application of crates/stripewell/tests/real/exactly_once, and of clients/packages/tests.
// The protocol is in player.rs and table.py there.
//
//	player go-redis|valkey-go nodes|gateway|plain ADDRESS...
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"

	"stripewell/clients/packages/go/goredis"
	"stripewell/clients/packages/go/valkeygo"
)

const keyless = "return redis.call('INCR', ARGV[1])"

const purchase = "redis.call('DECRBY', KEYS[2], 60) return redis.call('INCR', KEYS[1])"

var (
	ctx         = context.Background()
	errConflict = errors.New("conflict")
)

type playFunc func(move, own, shared string) ([]int64, error)

func main() {
	connect := withGoRedis
	if os.Args[1] == "valkey-go" {
		connect = withValkeyGo
	}
	play, sceneMoves := connect(os.Args[2], os.Args[3:])
	sceneMoves["rotate"] = rotate
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<25)
	for lines.Scan() {
		words := strings.Fields(lines.Text())
		go func() {
			var value string
			var err error
			if move := sceneMoves[words[1]]; move != nil {
				value, err = move(words[2], words[3])
			} else {
				var numbers []int64
				numbers, err = play(words[1], words[2], words[3])
				value = strings.Trim(fmt.Sprint(numbers), "[]")
			}
			switch {
			case errors.Is(err, errConflict), errors.Is(err, redis.TxFailedErr):
				fmt.Println(words[0], "conflict")
			case errors.Is(err, goredis.ErrUncertain):
				fmt.Println(words[0], "uncertain", err)
			case err != nil:
				fmt.Println(words[0], "error", err)
			default:
				fmt.Println(words[0], "ok", value)
			}
		}()
	}
}

func withGoRedis(mode string, addresses []string) (playFunc, moves) {
	var client redis.UniversalClient
	switch mode {
	case "nodes":
		client = goredis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, ReadTimeout: timeout})
	case "gateway":
		client = goredis.NewClient(gatewayOptions(addresses[0]))
	default:
		client = redis.NewClient(&redis.Options{Addr: addresses[0]})
	}
	script := redis.NewScript(purchase)
	return func(move, own, shared string) ([]int64, error) {
		var first, second *redis.IntCmd
		twice := func(pipe redis.Pipeliner) error {
			first = pipe.Incr(ctx, own)
			second = pipe.Incr(ctx, own)
			return nil
		}
		var number, seen int64
		var err error
		switch move {
		case "count":
			number, err = client.Incr(ctx, own).Result()
		case "buy":
			number, err = script.Run(ctx, client, []string{own, own + ":gold"}).Int64()
		case "pop":
			var popped []string
			if popped, err = client.BLPop(ctx, 0, own).Result(); err == nil {
				number, err = strconv.ParseInt(popped[1], 10, 64)
			}
		case "keyless":
			number, err = client.Eval(ctx, keyless, nil, own).Int64()
		case "drain":
			pipe := client.Pipeline()
			first = pipe.LLen(ctx, own)
			pipe.LMPop(ctx, "left", 1, own)
			_, err = pipe.Exec(ctx)
			number = first.Val()
		case "pipeline":
			_, err = client.Pipelined(ctx, twice)
			return []int64{first.Val(), second.Val()}, err
		case "run":
			pipe := client.Pipeline()
			for range 8 {
				pipe.Incr(ctx, own)
			}
			replies, err := pipe.Exec(ctx)
			var numbers []int64
			for _, reply := range replies {
				numbers = append(numbers, reply.(*redis.IntCmd).Val())
			}
			return numbers, err
		case "peek":
			pipe := client.Pipeline()
			read := pipe.Get(ctx, own)
			first = pipe.Incr(ctx, own)
			_, _ = pipe.Exec(ctx) // Each command has its own error.
			if seen, err = read.Int64(); err == nil || err == redis.Nil {
				err = first.Err()
			}
			return []int64{seen, first.Val()}, err
		case "multi":
			_, err = client.TxPipelined(ctx, twice)
			return []int64{first.Val(), second.Val()}, err
		case "watch":
			err = client.Watch(ctx, func(tx *redis.Tx) (err error) {
				if seen, err = tx.Get(ctx, shared).Int64(); err != nil && err != redis.Nil {
					return err
				}
				_, err = tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
					pipe.Set(ctx, shared, seen+1, 0)
					first = pipe.Incr(ctx, own)
					return nil
				})
				number = first.Val()
				return err
			}, shared)
			return []int64{number, seen + 1}, err
		}
		return []int64{number}, err
	}, movesOfGoRedis(client)
}

func withValkeyGo(mode string, addresses []string) (playFunc, moves) {
	connect := valkeygo.NewClient
	if mode == "plain" {
		connect = valkey.NewClient
	}
	option := valkey.ClientOption{InitAddress: addresses, DisableCache: mode != "nodes", ConnWriteTimeout: timeout}
	if hasLogin {
		option.AuthCredentialsFn = func(valkey.AuthCredentialsContext) (valkey.AuthCredentials, error) {
			user, password := credentials()
			return valkey.AuthCredentials{Username: user, Password: password}, nil
		}
	}
	client, err := connect(option)
	if err != nil {
		log.Fatal(err)
	}
	script := valkey.NewLuaScript(purchase)
	return func(move, own, shared string) (numbers []int64, err error) {
		count := func() valkey.Completed { return client.B().Incr().Key(own).Build() }
		transact := func(session valkey.CommandClient, first valkey.Completed) ([]valkey.ValkeyMessage, error) {
			results := session.DoMulti(ctx, client.B().Multi().Build(), first, count(), client.B().Exec().Build())
			replies, err := results[3].ToArray()
			if valkey.IsValkeyNil(err) {
				return nil, errConflict
			}
			return replies, err
		}
		switch move {
		case "count":
			return numbersOf(client.Do(ctx, count()))
		case "buy":
			return numbersOf(script.Exec(ctx, client, []string{own, own + ":gold"}, nil))
		case "pop":
			popped, err := client.Do(ctx, client.B().Blpop().Key(own).Timeout(0).Build()).ToArray()
			return numbersOfReplies(popped[min(1, len(popped)):], err)
		case "keyless":
			return numbersOf(client.Do(ctx, client.B().Eval().Script(keyless).Numkeys(0).Arg(own).Build()))
		case "drain":
			pop := client.B().Lmpop().Numkeys(1).Key(own).Left().Build()
			return numbersOf(client.DoMulti(ctx, client.B().Llen().Key(own).Build(), pop)[0])
		case "pipeline":
			return numbersOf(client.DoMulti(ctx, count(), count())...)
		case "run":
			var calls valkey.Commands
			for range 8 {
				calls = append(calls, count())
			}
			return numbersOf(client.DoMulti(ctx, calls...)...)
		case "peek":
			results := client.DoMulti(ctx, client.B().Get().Key(own).Build(), count())
			if valkey.IsValkeyNil(results[0].Error()) {
				numbers, err = numbersOf(results[1])
				return append([]int64{0}, numbers...), err
			}
			return numbersOf(results...)
		case "multi":
			return numbersOfReplies(transact(client, count()))
		}
		err = client.Dedicated(func(session valkey.DedicatedClient) error {
			if err := session.Do(ctx, client.B().Watch().Key(shared).Build()).Error(); err != nil {
				return err
			}
			seen, err := session.Do(ctx, client.B().Get().Key(shared).Build()).AsInt64()
			if err != nil && !valkey.IsValkeyNil(err) {
				return err
			}
			replies, err := transact(session, client.B().Set().Key(shared).Value(fmt.Sprint(seen+1)).Build())
			numbers, err = numbersOfReplies(replies[min(1, len(replies)):], err)
			numbers = append(numbers, seen+1)
			return err
		})
		return numbers, err
	}, movesOfValkeyGo(client)
}

func numbersOf(results ...valkey.ValkeyResult) ([]int64, error) {
	replies := make([]valkey.ValkeyMessage, len(results))
	for index, result := range results {
		var err error
		if replies[index], err = result.ToMessage(); err != nil {
			return nil, err
		}
	}
	return numbersOfReplies(replies, nil)
}

func numbersOfReplies(replies []valkey.ValkeyMessage, err error) ([]int64, error) {
	numbers := make([]int64, len(replies))
	for index := 0; err == nil && index < len(replies); index++ {
		numbers[index], err = replies[index].AsInt64()
	}
	return numbers, err
}
