package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"
)

// These are the moves of clients/packages/tests, by their names.
type moves map[string]func(one, other string) (string, error)

var (
	hasLogin   = os.Getenv("LOGIN") != ""
	timeout    = time.Duration(numberIn(os.Getenv("TIMEOUT_SECONDS"))) * time.Second
	hasRotated atomic.Bool
)

// numberIn takes a missing setting for 0.
func numberIn(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

func rotate(string, string) (string, error) {
	hasRotated.Store(true)
	return "", nil
}

func credentials() (user, password string) {
	if hasRotated.Load() {
		return "green", "secret"
	}
	return "blue", "secret"
}

func gatewayOptions(address string) *redis.Options {
	options := &redis.Options{Addr: address, ReadTimeout: timeout, PoolSize: numberIn(os.Getenv("POOL_SIZE"))}
	if options.PoolSize > 0 {
		options.PoolTimeout = 50 * time.Millisecond
	}
	if hasLogin {
		options.CredentialsProvider = credentials
	}
	return options
}

func commandsOf(text string) (commands [][]string) {
	for command := range strings.SplitSeq(text, ";") {
		if command != "AWAIT" {
			commands = append(commands, strings.Split(command, ","))
		}
	}
	return commands
}

func within(milliseconds string) (context.Context, context.CancelFunc) {
	if milliseconds == "0" {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, time.Duration(numberIn(milliseconds))*time.Millisecond)
}

func shown(reply any, err error) string {
	if err != nil && err != redis.Nil && !valkey.IsValkeyNil(err) {
		return "!" + err.Error()
	}
	switch reply.(type) {
	case string, int64:
		return fmt.Sprint(reply)
	}
	return "*"
}

func movesOfGoRedis(client redis.UniversalClient) moves {
	cmdsOf := func(text string) (cmds []redis.Cmder) {
		for _, words := range commandsOf(text) {
			args := make([]any, len(words))
			for position, word := range words {
				args[position] = word
			}
			cmds = append(cmds, redis.NewCmd(ctx, args...))
		}
		return cmds
	}
	send := func(text, milliseconds string) (string, error) {
		limited, cancel := within(milliseconds)
		defer cancel()
		// Each command has its own error.
		cmds := cmdsOf(text)
		if args := cmds[0].Args(); args[0] == "BLPOP" && len(cmds) == 1 {
			// Only the typed call lifts go-redis's own timeout.
			wait := time.Duration(numberIn(args[2].(string))) * time.Second
			return shown(client.BLPop(limited, wait, args[1].(string)).Result()), nil
		} else if len(cmds) == 1 {
			_ = client.Process(limited, cmds[0])
		} else {
			_, _ = client.Pipelined(limited, func(pipe redis.Pipeliner) error { return pipe.BatchProcess(ctx, cmds...) })
		}
		var replies []string
		for _, cmd := range cmds {
			replies = append(replies, shown(cmd.(*redis.Cmd).Result()))
		}
		return strings.Join(replies, "|"), nil
	}
	transact := func(text, watched string) (string, error) {
		return "", client.Watch(ctx, func(tx *redis.Tx) error {
			tx.Get(ctx, watched)
			client.Get(ctx, "{farther}rate")
			_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error { return pipe.BatchProcess(ctx, cmdsOf(text)...) })
			return err
		}, watched)
	}
	aside := func(key, _ string) (string, error) {
		automatic, err := client.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
		if err != nil {
			return "", err
		}
		// A lone command would be sent in no pipeline.
		count := automatic.Incr(ctx, key)
		automatic.Set(ctx, key+":other", 1, 0)
		return shown(count.Result()), nil
	}
	return moves{"send": send, "transact": transact, "aside": aside}
}

func movesOfValkeyGo(client valkey.Client) moves {
	cmdsOf := func(text string) (cmds []valkey.Completed) {
		for _, words := range commandsOf(text) {
			cmd := client.B().Arbitrary(words[0]).Args(words[1:]...)
			built := cmd.Build
			if words[0] == "BLPOP" {
				built = cmd.Blocking
			}
			cmds = append(cmds, built())
			position := map[string]int{"EVAL": 2, "XREADGROUP": 4}[words[0]] + 1
			namesNoKey := words[0] == "EVAL" && words[2] == "0"
			if position < len(words) && !namesNoKey && client.Mode() == valkey.ClientModeCluster {
				cmds[len(cmds)-1] = cmds[len(cmds)-1].SetSlot(words[position])
			}
		}
		return cmds
	}
	send := func(text, milliseconds string) (string, error) {
		limited, cancel := within(milliseconds)
		defer cancel()
		var replies []string
		for _, result := range client.DoMulti(limited, cmdsOf(text)...) {
			replies = append(replies, shown(result.ToAny()))
		}
		return strings.Join(replies, "|"), nil
	}
	transact := func(text, watched string) (_ string, err error) {
		// valkey-go refuses keys of several slots on one connection by a panic.
		defer func() {
			if refusal := recover(); refusal != nil {
				err = fmt.Errorf("%v", refusal)
			}
		}()
		return "", client.Dedicated(func(session valkey.DedicatedClient) error {
			session.DoMulti(ctx, cmdsOf("WATCH,"+watched+";GET,"+watched)...)
			client.DoMulti(ctx, cmdsOf("GET,{farther}rate")...)
			results := session.DoMulti(ctx, cmdsOf("MULTI;"+text+";EXEC")...)
			if err := results[len(results)-1].Error(); !valkey.IsValkeyNil(err) {
				return err
			}
			return errConflict
		})
	}
	aside := func(key, _ string) (string, error) {
		session, release := client.Dedicate()
		defer release()
		return shown(session.Do(ctx, client.B().Incr().Key(key).Build()).ToAny()), nil
	}
	claim := func(one, other string) (string, error) {
		return "", valkey.MSetNX(client, ctx, map[string]string{one: "ada", other: "ada"})[other]
	}
	return moves{"send": send, "transact": transact, "aside": aside, "claim": claim}
}
