package valkeygo

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"stripewell/clients/packages/go/internal/tickets"
)

const (
	refreshPause = 100 * time.Millisecond
	// valkey-go closes a node's client 5 s after that node has left its map.
	nodesLifetime = time.Second
)

// routes is the package's own map of slots. valkey-go shows nobody its map, and follows each command's redirection by
// itself. So a write that a node had sent away could run behind a later one, which that node had taken.
type routes struct {
	// The address of each slot's owner.
	owners       [slotCount]atomic.Pointer[string]
	nodes        atomic.Pointer[knownNodes]
	isRefreshing atomic.Bool
}

// knownNodes has the clients of the nodes in valkey-go's map, which it makes anew whenever it is asked.
type knownNodes struct {
	byAddress map[string]valkey.Client
	listedAt  time.Time
}

// A pipeline sends the tries of one call of DoMulti.
type pipeline struct {
	*client
	// The nodes that have answered the last try with ASK, by slot.
	asked map[uint16]*string
}

func (it *pipeline) send(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
	switch {
	case len(cmds) == 1:
		return []valkey.ValkeyResult{it.Client.Do(ctx, cmds[0])}
	case it.Mode() == valkey.ClientModeCluster && shareASlot(cmds):
		return it.sendToOwners(ctx, cmds)
	}
	return it.Client.DoMulti(ctx, cmds...)
}

func shareASlot(cmds []valkey.Completed) bool {
	var isUsed [slotCount / 64]uint64
	for _, cmd := range cmds {
		word, bit := &isUsed[cmd.Slot()%slotCount/64], uint64(1)<<(cmd.Slot()%64)
		if *word&bit != 0 {
			return true
		}
		*word |= bit
	}
	return false
}

// A share is what one node is sent in a try. Each command has its position in the try, which is -1 for an ASKING.
type share struct {
	cmds      []valkey.Completed
	positions []int
}

func (it *share) add(cmd valkey.Completed, position int) {
	it.cmds = append(it.cmds, cmd)
	it.positions = append(it.positions, position)
}

// sendToOwners uses each node's own client, which follows no redirection.
func (it *pipeline) sendToOwners(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
	results := make([]valkey.ValkeyResult, len(cmds))
	// valkey-go recycles each command that has had a reply.
	slots := make([]uint16, len(cmds))
	// A slot's commands keep their order only on one connection, and another caller may change the map meanwhile.
	ways := make(map[uint16]*share, len(cmds))
	shares := map[string]*share{}
	for position, cmd := range cmds {
		slot := cmd.Slot() % slotCount
		slots[position] = slot
		if ways[slot] == nil {
			address := *cmp.Or(it.asked[slot], it.routes.owners[slot].Load(), new(string))
			if shares[address] == nil {
				shares[address] = &share{}
			}
			ways[slot] = shares[address]
		}
		if it.asked[slot] != nil {
			ways[slot].add(it.B().Asking().Build(), -1)
		}
		ways[slot].add(cmd, position)
	}
	var sending sync.WaitGroup
	nodes := it.recentNodes()
	for address, share := range shares {
		sending.Go(func() { share.send(ctx, nodes[address], results) })
	}
	sending.Wait()
	it.learnFrom(results, slots)
	return results
}

// send puts each reply among the results. The node is nil if valkey-go knows of no such owner.
func (it *share) send(ctx context.Context, node valkey.Client, results []valkey.ValkeyResult) {
	var replies []valkey.ValkeyResult
	if node != nil {
		replies = node.DoMulti(ctx, it.cmds...)
	} else {
		replies = slices.Repeat([]valkey.ValkeyResult{valkey.NewErrorResult(valkey.ErrNoSlot)}, len(it.cmds))
	}
	for index, position := range it.positions {
		if position >= 0 {
			results[position] = replies[index]
		}
	}
}

func (it *pipeline) learnFrom(results []valkey.ValkeyResult, slots []uint16) {
	it.asked = nil
	for position, result := range results {
		reply, isReply := valkey.IsValkeyErr(result.Error())
		if result.NonValkeyError() == nil && !(isReply && tickets.IsPassingRefusal(reply)) {
			continue
		}
		it.refreshRoutes(slots[position])
		if !isReply {
			continue
		}
		if address, isMoved := reply.IsMoved(); isMoved {
			it.routes.owners[slots[position]].Store(&address)
		} else if address, isAsked := reply.IsAsk(); isAsked {
			if it.asked == nil {
				it.asked = map[uint16]*string{}
			}
			it.asked[slots[position]] = &address
		}
	}
}

func (it *client) recentNodes() map[string]valkey.Client {
	nodes := it.routes.nodes.Load()
	if nodes == nil || time.Since(nodes.listedAt) > nodesLifetime {
		nodes = &knownNodes{it.Nodes(), time.Now()}
		it.routes.nodes.Store(nodes)
	}
	return nodes.byAddress
}

// refreshRoutes reads the map in the background, after a try of this slot has failed.
func (it *client) refreshRoutes(slot uint16) {
	it.routes.nodes.Store(nil)
	if !it.routes.isRefreshing.CompareAndSwap(false, true) {
		return
	}
	// Only valkey-go can connect to a node that is new, so it must learn of the slot's owner too.
	it.checkOwnerOf(keyOfSlot()[slot])
	go func() {
		defer it.routes.isRefreshing.Store(false)
		// If this fails, so does a later try, which asks again.
		ranges, _ := it.Client.Do(context.Background(), it.B().ClusterSlots().Build()).ToArray()
		for _, reply := range ranges {
			first, last, address := parseRange(reply)
			for slot := max(first, 0); slot <= min(last, slotCount-1); slot++ {
				it.routes.owners[slot].Store(&address)
			}
		}
		time.Sleep(refreshPause)
	}()
}

// parseRange reads an entry of CLUSTER SLOTS. One that is malformed has no slots.
func parseRange(reply valkey.ValkeyMessage) (first, last int64, address string) {
	parts, _ := reply.ToArray()
	if len(parts) < 3 {
		return 0, -1, ""
	}
	owner, _ := parts[2].ToArray()
	if len(owner) < 2 {
		return 0, -1, ""
	}
	first, _ = parts[0].AsInt64()
	last, _ = parts[1].AsInt64()
	host, _ := owner[0].ToString()
	port, _ := owner[1].AsInt64()
	return first, last, net.JoinHostPort(host, strconv.FormatInt(port, 10))
}
