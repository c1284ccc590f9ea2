package valkeygo

import (
	"context"
	"runtime"
	"strings"

	"github.com/valkey-io/valkey-go"
)

// The one command that each of valkey-go's helpers sends to a single server.
var commandsOfHelpers = map[string]string{"MSet": "MSET", "MSetNX": "MSETNX", "MDel": "DEL", "MUnlink": "UNLINK"}

// runAsOne joins the commands of a helper such as valkey.MSetNX, or returns nil if they are not a helper's.
//
// The helpers choose by the concrete type of their client. They take this package's for a cluster's, and so send a
// command for each key. At a gateway, MSetNX would then set some of its keys. Only the call stack tells such commands
// from a pipeline of the application.
func (it *client) runAsOne(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
	if len(cmds) < 2 || it.Mode() == valkey.ClientModeCluster {
		return nil
	}
	if first := nameOf(cmds[0]); first != "SET" && first != "DEL" && first != "UNLINK" {
		return nil
	}
	name := commandOfCallingHelper()
	if name == "" {
		return nil
	}
	whole := it.B().Arbitrary(name)
	for _, cmd := range cmds {
		// These are the key, and the value of a SET.
		whole = whole.Args(cmd.Commands()[1:min(3, len(cmd.Commands()))]...)
	}
	result := it.Do(ctx, whole.Build())
	if wasSet, err := result.AsBool(); name == "MSETNX" && err == nil && !wasSet {
		result = valkey.NewErrorResult(valkey.ErrMSetNXNotSet)
	}
	results := make([]valkey.ValkeyResult, len(cmds))
	for index := range results {
		results[index] = result
	}
	return results
}

func commandOfCallingHelper() string {
	// This leaves room for a few wrappers of the application between the helper and the client.
	var callers [12]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(1, callers[:])])
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		if helper, isOwn := strings.CutPrefix(frame.Function, "github.com/valkey-io/valkey-go."); isOwn {
			if name := commandsOfHelpers[helper]; name != "" {
				return name
			}
		}
	}
	return ""
}
