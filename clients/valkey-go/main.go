// valkey-go with its defaults, which turn client-side caching on. See docs/develop.md.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"
)

func main() {
	ctx := context.Background()
	option := valkey.ClientOption{InitAddress: os.Args[1:]}
	if os.Args[1] == "--gateway" {
		option = valkey.ClientOption{InitAddress: os.Args[2:], DisableCache: true}
	}
	cluster, err := valkey.NewClient(option)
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
