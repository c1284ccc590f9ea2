// go-redis's part of the test of planned operations: see planned_operations.rs.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// More than the four tries that go-redis gives a command, so that a pool has as many old connections.
	workers       = 8
	keysPerWorker = 30
)

// A work raises a counter, and returns the values that it went through.
type work func(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error)

func command(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error) {
	value, err := cluster.Incr(ctx, key).Result()
	return []int64{value}, err
}

func script(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error) {
	value, err := cluster.Eval(ctx, "return redis.call('INCR', KEYS[1])", []string{key}).Int64()
	return []int64{value}, err
}

func pipeline(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error) {
	return incrementTwice(ctx, cluster.Pipeline(), key)
}

func transaction(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error) {
	return incrementTwice(ctx, cluster.TxPipeline(), key)
}

func incrementTwice(ctx context.Context, batch redis.Pipeliner, key string) ([]int64, error) {
	first, second := batch.Incr(ctx, key), batch.Incr(ctx, key)
	_, err := batch.Exec(ctx)
	return []int64{first.Val(), second.Val()}, err
}

// A rival breaks the first try, which must therefore fail.
func watch(ctx context.Context, cluster *redis.ClusterClient, key string) ([]int64, error) {
	var rival, own *redis.IntCmd
	for {
		hasRival := rival == nil
		err := cluster.Watch(ctx, func(watcher *redis.Tx) error {
			if hasRival {
				rival = cluster.Incr(ctx, key)
			}
			if err := watcher.Exists(ctx, key).Err(); err != nil {
				return err
			}
			batch := watcher.TxPipeline()
			own = batch.Incr(ctx, key)
			_, err := batch.Exec(ctx)
			return err
		}, key)
		switch {
		case errors.Is(err, redis.TxFailedErr):
		case err != nil:
			return nil, err
		case hasRival:
			return nil, errors.New("the watch was lost")
		default:
			return []int64{rival.Val(), own.Val()}, rival.Err()
		}
	}
}

// It raises nothing, and reads a key that the test has set.
func read(ctx context.Context, cluster *redis.ClusterClient, _ string) ([]int64, error) {
	key, batch := os.Getenv("KEY_PREFIX"), cluster.Pipeline()
	replies := []*redis.StringCmd{cluster.Get(ctx, key), batch.Get(ctx, key), batch.Get(ctx, key)}
	_, err := batch.Exec(ctx)
	for _, reply := range replies {
		if reply.Val() != "fixed" {
			return nil, fmt.Errorf("a wrong read: %v", reply)
		}
	}
	return nil, err
}

type worker struct {
	name     string
	cluster  *redis.ClusterClient
	work     work
	counters [keysPerWorker]int64
}

func (w *worker) run() error {
	for number := range w.counters {
		key := fmt.Sprintf("%sgo-redis:%s:%d", os.Getenv("KEY_PREFIX"), w.name, number)
		values, err := w.work(context.Background(), w.cluster, key)
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		for _, value := range values {
			if w.counters[number]++; value != w.counters[number] {
				return fmt.Errorf("%s is %d, not %d", key, value, w.counters[number])
			}
		}
	}
	return nil
}

func runWorkload(addresses []string) {
	works := map[string]work{"command": command, "script": script, "pipeline": pipeline, "transaction": transaction, "watch": watch}
	if os.Getenv("WORKS") == "read" {
		works["read"] = read
	}
	var all []*worker
	for name, work := range works {
		if chosen := os.Getenv("WORKS"); chosen != "" && !strings.Contains(chosen, name) {
			continue
		}
		cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, ClusterStateReloadInterval: time.Second})
		for number := range workers {
			all = append(all, &worker{name: fmt.Sprintf("%s:%d", name, number), cluster: cluster, work: work})
		}
	}
	outcomes := make(chan error)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for _, worker := range all {
			go func() { outcomes <- worker.run() }()
		}
		var err error
		for range all {
			err = errors.Join(err, <-outcomes)
		}
		if err != nil {
			fmt.Printf("ERROR %q\n", err)
		} else {
			fmt.Println("OK")
		}
	}
}
