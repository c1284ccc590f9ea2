// valkey-go with its defaults, which turn client-side caching on. See docs/develop.md.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"
)

func main() {
	ctx := context.Background()
	// The library finds out by itself that a gateway has no cluster mode.
	addresses := slices.DeleteFunc(os.Args[1:], func(word string) bool { return word == "--gateway" })
	cluster, err := valkey.NewClient(valkey.ClientOption{InitAddress: addresses})
	if err != nil {
		log.Fatal(err)
	}

	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var result valkey.ValkeyResult
		if key, value, isWrite := strings.Cut(lines.Text(), " "); isWrite {
			result = cluster.Do(ctx, cluster.B().Set().Key(key).Value(value).Build())
		} else if key, mayBeCached := strings.CutPrefix(key, "cached:"); mayBeCached {
			result = cluster.DoCache(ctx, cluster.B().Get().Key(key).Cache(), time.Hour)
		} else {
			result = cluster.Do(ctx, cluster.B().Get().Key(key).Build())
		}
		reply, err := result.ToString()
		if err != nil && !valkey.IsValkeyNil(err) {
			reply = fmt.Sprintf("ERROR %q", err)
		} else if result.IsCacheHit() {
			reply += " from the cache"
		}
		fmt.Println(reply)
	}
}
