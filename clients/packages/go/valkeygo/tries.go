package valkeygo

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"

	"stripewell/clients/packages/go/internal/tickets"
)

const slotCount = 16384

// A request is one command, or a transaction from its MULTI to its EXEC. The last command has the ticket.
type request struct {
	call    *tickets.Call
	cmds    []valkey.Completed
	results []valkey.ValkeyResult
}

type sendFunc func(context.Context, []valkey.Completed) []valkey.ValkeyResult

func requestsOf(cmds []valkey.Completed) []*request {
	requests := make([]*request, len(cmds))
	for index, cmd := range cmds {
		call := tickets.NewCall(tickets.WordsOf(cmd.Commands()))
		// valkey-go recycles a command once it has a reply, unless it is pinned.
		requests[index] = &request{call: call, cmds: []valkey.Completed{cmd.Pin()}}
	}
	return requests
}

// withSlots gives a pipeline's commands with no key the slot of its first key, or else slot 0. valkey-go does so too,
// but it sees only one stage at a time.
func withSlots(cmds []valkey.Completed) []valkey.Completed {
	// Only a cluster's client gives a command this slot, and only one that has no key.
	isKeyless := func(cmd valkey.Completed) bool { return cmd.Slot() == slotCount }
	if len(cmds) < 2 || !slices.ContainsFunc(cmds, isKeyless) {
		return cmds
	}
	key := keyOfSlot()[0]
	if first := slices.IndexFunc(cmds, func(cmd valkey.Completed) bool { return cmd.Slot() < slotCount }); first >= 0 {
		key = keyOfSlot()[cmds[first].Slot()]
	}
	cmds = slices.Clone(cmds)
	for index, cmd := range cmds {
		if isKeyless(cmd) {
			cmds[index] = cmd.SetSlot(key)
		}
	}
	return cmds
}

func transactionOf(cmds []valkey.Completed, watches []*tickets.Call) *request {
	var queued []*tickets.Call
	for _, part := range requestsOf(cmds) {
		queued = append(queued, part.call)
	}
	call := tickets.NewTransaction(append(queued, watches...))
	for _, watch := range watches {
		call.Watches = append(call.Watches, watch.Number)
	}
	return &request{call: call, cmds: cmds}
}

func (it *client) run(ctx context.Context, requests []*request, send sendFunc) (results []valkey.ValkeyResult) {
	if len(requests) == 0 {
		return nil
	}
	calls := make([]*tickets.Call, len(requests))
	for index, request := range requests {
		calls[index] = request.call
		calls[index].Index = index
		request.results = make([]valkey.ValkeyResult, len(request.cmds))
		if !request.call.HasTicket || len(request.cmds) > 1 {
			for _, cmd := range request.cmds {
				it.issuer.Logins.NoteCommand(tickets.WordsOf(cmd.Commands()))
			}
		}
	}
	it.issuer.Run(ctx, calls, func(pending []*tickets.Call) {
		var wire []valkey.Completed
		for _, call := range pending {
			cmds := requests[call.Index].cmds
			wire = append(append(wire, cmds[:len(cmds)-1]...), it.wrap(cmds[len(cmds)-1], call))
		}
		wasOver := ctx.Err() != nil || it.isClosed.Load()
		tryCtx, cancel := it.withDeadline(ctx, pending)
		defer cancel()
		replies := send(tryCtx, wire)
		if tryCtx.Err() != nil && !wasOver {
			it.checkOwnerOf(pending[0].Key())
		}
		for _, call := range pending {
			request := requests[call.Index]
			request.results = replies[:len(request.cmds)]
			replies = replies[len(request.cmds):]
			request.report(wasOver)
		}
	})
	for _, request := range requests {
		if err := request.call.Failure(); err != nil {
			request.results[len(request.results)-1] = valkey.NewErrorResult(err)
		}
		results = append(results, request.results...)
	}
	return results
}

// withDeadline limits a try that blocks, for which valkey-go sets no deadline and sends no PING.
func (it *client) withDeadline(ctx context.Context, calls []*tickets.Call) (context.Context, context.CancelFunc) {
	var wait time.Duration
	for _, call := range calls {
		if call.BlocksFor() >= tickets.Forever/2-wait {
			return ctx, func() {}
		}
		wait += call.BlocksFor()
	}
	if wait == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, wait+it.slack)
}

// checkOwnerOf makes valkey-go read the map if a node is silent. It does not after a try whose context has ended.
func (it *client) checkOwnerOf(key string) {
	if it.Mode() == valkey.ClientModeCluster && it.isCheckingOwner.CompareAndSwap(false, true) {
		go func() {
			defer it.isCheckingOwner.Store(false)
			it.Client.Do(context.Background(), it.B().Exists().Key(key).Build())
		}()
	}
}

// report takes whether the context had ended, or the client been closed, before the try.
func (it *request) report(wasOver bool) {
	last := it.results[len(it.results)-1]
	if err := last.NonValkeyError(); err != nil {
		failure, isOfNetwork := errors.AsType[*net.OpError](err)
		wasNotSent := wasOver || isOfNetwork && failure.Op == "dial" || errors.Is(err, valkey.ErrNoSlot)
		it.call.Failed(err, !wasNotSent, !wasOver)
		return
	}
	reply, isError := valkey.IsValkeyErr(last.Error())
	if !isError || reply.IsNil() {
		it.call.Replied(nil)
		return
	}
	// A transaction that was discarded has the reason in the reply to one of its commands.
	first := slices.IndexFunc(it.results, func(result valkey.ValkeyResult) bool { return result.Error() != nil })
	if cause := it.results[first].Error(); tickets.IsRefusal(reply) && tickets.IsRefusal(cause) {
		it.call.Replied(cause)
	} else {
		it.call.Replied(reply)
	}
}

func (it *client) wrap(cmd valkey.Completed, call *tickets.Call) valkey.Completed {
	prefix, start, end := call.Wire(len(cmd.Commands()))
	if prefix == nil {
		return cmd
	}
	words := it.B().Arbitrary(prefix...).Args(cmd.Commands()[start:end]...)
	var wrapped valkey.Completed
	// Such a command has no deadline but its context's, which a stand-in does not get.
	if isWhole := end-start == len(cmd.Commands()); (cmd.IsBlock() && isWhole) || call.BlocksFor() > 0 {
		wrapped = words.Blocking()
	} else {
		wrapped = words.Build()
	}
	if cmd.Slot() < slotCount {
		return wrapped.SetSlot(keyOfSlot()[cmd.Slot()])
	}
	return wrapped
}

// keyOfSlot has a key for each slot, since only a key can set the slot of a command.
var keyOfSlot = sync.OnceValue(func() *[slotCount]string {
	var keys [slotCount]string
	for number, missing := 0, slotCount; missing > 0; number++ {
		key := strconv.Itoa(number)
		probe := valkey.Completed{}.SetSlot(key)
		if keys[probe.Slot()] == "" {
			keys[probe.Slot()] = key
			missing--
		}
	}
	return &keys
})
