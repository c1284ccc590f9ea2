// go-redis, with the settings of connect/.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"stripewell/clients/go/connect"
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
	if interval, err := time.ParseDuration(os.Getenv("REFRESH_SECONDS") + "s"); err == nil {
		connect.RefreshInterval = interval
	}
	var client redis.Cmdable
	if os.Args[1] == "--gateway" {
		client = connect.ToGateway(os.Args[2])
	} else {
		client = connect.ToCluster(os.Args[1:])
	}

	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), connect.CallTimeout)
		var reply string
		var err error
		if key, value, isWrite := strings.Cut(lines.Text(), " "); isWrite {
			reply, err = client.Set(ctx, key, value, 0).Result()
		} else {
			reply, err = client.Get(ctx, key).Result()
		}
		cancel()
		if err != nil && err != redis.Nil {
			reply = fmt.Sprintf("ERROR %q", err)
		}
		fmt.Println(reply)
	}
}
