// Passes the check's orders to go-redis. ../../library.go describes the orders and the arguments.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/redis/go-redis/v9"

	"stripewell/clients/go/connect"
)

type order struct {
	Worker   int
	How, Key string
	Commands [][]any
}

type result struct {
	Value *string
	Error string
}

type answer struct {
	Worker     int
	Results    []result
	Error      string
	IsConflict bool
}

var (
	cluster    = newCluster()
	outputLock sync.Mutex
)

func newCluster() redis.UniversalClient {
	switch os.Args[1] {
	case "guide":
		return connect.ToCluster(os.Args[2:])
	case "gateway":
		return connect.ToGateway(os.Args[2])
	}
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:]})
}

func callContext() (context.Context, context.CancelFunc) {
	if os.Args[1] == "guide" {
		return context.WithTimeout(context.Background(), connect.CallTimeout)
	}
	return context.WithCancel(context.Background())
}

func send(a answer) {
	outputLock.Lock()
	defer outputLock.Unlock()
	json.NewEncoder(os.Stdout).Encode(a)
}

func answerOf(o order, commands []*redis.Cmd) answer {
	a := answer{Worker: o.Worker}
	for _, command := range commands {
		var r result
		switch value, err := command.Result(); {
		case err == nil:
			r.Value = new(fmt.Sprint(value))
		case !errors.Is(err, redis.Nil):
			r.Error = err.Error()
		}
		a.Results = append(a.Results, r)
	}
	return a
}

func oneByOne(o order, process func(context.Context, redis.Cmder) error) answer {
	ctx, cancel := callContext()
	defer cancel()
	var commands []*redis.Cmd
	for _, words := range o.Commands {
		command := redis.NewCmd(ctx, words...)
		process(ctx, command)
		commands = append(commands, command)
	}
	return answerOf(o, commands)
}

func pipelined(o order, pipe redis.Pipeliner) answer {
	ctx, cancel := callContext()
	defer cancel()
	var commands []*redis.Cmd
	for _, words := range o.Commands {
		commands = append(commands, pipe.Do(ctx, words...))
	}
	if _, err := pipe.Exec(ctx); errors.Is(err, redis.TxFailedErr) {
		return answer{Worker: o.Worker, IsConflict: true}
	}
	return answerOf(o, commands)
}

// watch answers two orders: the one that watches, and the one that ends the watch.
func watch(first order, orders <-chan order) {
	ctx, cancel := callContext()
	defer cancel()
	hasRun := false
	err := cluster.Watch(ctx, func(tx *redis.Tx) error {
		hasRun = true
		send(oneByOne(first, tx.Process))
		send(pipelined(<-orders, tx.TxPipeline()))
		return nil
	}, first.Key)
	// go-redis forgets the error if every try of WATCH is redirected.
	if err == nil && !hasRun {
		err = errors.New("Watch reported success, and never ran the transaction")
	}
	if err != nil {
		send(answer{Worker: first.Worker, Error: err.Error()})
		send(answer{Worker: (<-orders).Worker})
	}
}

func work(orders <-chan order) {
	for o := range orders {
		switch o.How {
		case "command":
			send(oneByOne(o, cluster.Process))
		case "pipeline", "batch":
			send(pipelined(o, cluster.Pipeline()))
		case "transaction":
			send(pipelined(o, cluster.TxPipeline()))
		case "watch":
			watch(o, orders)
		}
	}
}

func main() {
	workers := map[int]chan order{}
	for input := json.NewDecoder(os.Stdin); ; {
		var o order
		if input.Decode(&o) != nil {
			return
		}
		if workers[o.Worker] == nil {
			workers[o.Worker] = make(chan order, 1)
			go work(workers[o.Worker])
		}
		workers[o.Worker] <- o
	}
}
