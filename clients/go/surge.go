// go-redis's part of the test of a surge: see surges.rs.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func runSurge(words []string) {
	address, script, key := words[0], words[1], words[2]
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:                 []string{address},
		ContextTimeoutEnabled: true,
		PoolSize:              20,
		PoolTimeout:           50 * time.Millisecond,
		MaxRedirects:          8,
	})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		go func(id string) {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			if err := cluster.Eval(ctx, script, []string{key}).Err(); err != nil {
				fmt.Println(id, err)
			} else {
				fmt.Println(id, "OK")
			}
		}(lines.Text())
	}
}
