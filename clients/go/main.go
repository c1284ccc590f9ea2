// go-redis, set up to recover quickly. See docs/develop.md.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	if os.Args[1] == "--workload" {
		runWorkload(os.Args[2:])
		return
	}
	if os.Args[1] == "--surge" {
		runSurge(os.Args[2:])
		return
	}
	if os.Args[1] == "--move" {
		runMove(os.Args[2:])
		return
	}
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:                      os.Args[1:],
		ContextTimeoutEnabled:      true,
		DialTimeout:                time.Second,
		ReadTimeout:                time.Second,
		MaxRedirects:               8,
		ClusterStateReloadInterval: time.Second,
	})

	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		// Without a deadline, go-redis tries a silent node again and again, and may apply a write twice.
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		var reply string
		var err error
		if key, value, isWrite := strings.Cut(lines.Text(), " "); isWrite {
			reply, err = cluster.Set(ctx, key, value, 0).Result()
		} else {
			reply, err = cluster.Get(ctx, key).Result()
		}
		cancel()
		if err != nil && err != redis.Nil {
			reply = fmt.Sprintf("ERROR %q", err)
		}
		fmt.Println(reply)
	}
}
