package goredis

import (
	"cmp"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"stripewell/clients/packages/go/internal/tickets"
)

// No connection has this watch, so a transaction that names it gets its receipt or fails.
var lostWatch = []uint64{1}

// An entrance is one place where go-redis calls a hook. Each Tx has its own, which send on its connection alone.
type entrance struct {
	hook
	next     redis.ProcessPipelineHook
	isSingle bool
}

// A try is one round of a pipeline's calls. It reaches the nodes' hooks in the context.
type try struct {
	origin      *entrance
	commands    map[redis.Cmder]*ticketed
	transaction *tickets.Call
	wasSent     atomic.Bool
	// The name of its command, if it has only one.
	name string
	// How long it waits for its replies, if it is a later try that needs longer than the client's timeout.
	timeout time.Duration
	// go-redis has split the command by slot, and each part has had tickets and tries of its own.
	wasSplit atomic.Bool
	// A command of the transaction has had a null reply of its own.
	hadNullReply bool
}

type tryKey struct{}

// This marks the context of a try that has been given its own timeout.
type timeoutKey struct{}

// A ticketed is a command as it goes on the wire.
type ticketed struct {
	redis.Cmder
	call    *tickets.Call
	wasSent bool
	// A later command on its keys has run, so go-redis must not follow its redirection.
	isPassed bool
	// The command's own Err would wait for the end of an automatic pipeline's batch, which waits for this try.
	err error
}

func (it *ticketed) SetErr(err error) {
	it.err = err
	it.Cmder.SetErr(err)
}

func (it *ticketed) Err() error { return it.err }

func (it *ticketed) Args() []any {
	it.wasSent = true
	own := it.Cmder.Args()
	prefix, start, end := it.call.Wire(len(own))
	return append(argsOf(prefix, end-start), own[start:end]...)
}

func argsOf(words []string, spareRoom int) []any {
	args := make([]any, 0, len(words)+spareRoom)
	for _, word := range words {
		args = append(args, word)
	}
	return args
}

// NoRetry leaves the tries to this package, which refreshes the map between them.
func (*ticketed) NoRetry() bool { return true }

// A brokenTry hides a failure's kind from go-redis, which would try the same node again.
type brokenTry struct{ cause error }

func (it brokenTry) Error() string { return it.cause.Error() }

func (it *entrance) process(ctx context.Context, cmds []redis.Cmder) error {
	current, _ := ctx.Value(tryKey{}).(*try)
	if current != nil && slices.ContainsFunc(cmds, current.has) {
		// A transaction that began in a Tx, and comes again through the client, has left its watches behind.
		if current.transaction != nil && current.origin != it && current.origin.isAtWire == it.isAtWire {
			current.transaction.Watches = lostWatch
		}
		return it.forward(ctx, cmds, current)
	}
	calls := callsOf(cmds)
	for index, call := range calls {
		if !call.HasTicket {
			it.sender.issuer.Logins.NoteCommand(wordsOf(cmds[index]))
		}
	}
	if !slices.ContainsFunc(calls, func(call *tickets.Call) bool { return call.HasTicket || call.IsMessage() }) {
		return it.next(ctx, cmds)
	}
	// Any other command that comes in the middle of a try is the application's OnConnect.
	if current != nil && current.name == cmds[0].Name() {
		current.wasSplit.Store(true)
	}
	switch {
	case cmds[0].Name() == "watch" && it.isSingle:
		return it.watch(ctx, cmds[0], calls[0])
	case isTransaction(cmds):
		return it.runTransaction(ctx, cmds, tickets.NewTransaction(calls))
	case slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return cmd.Name() == "multi" }):
		return errors.New("MULTI in a plain pipeline cannot have a ticket: use TxPipeline")
	}
	return it.runCommands(ctx, cmds, calls)
}

func (it *try) has(cmd redis.Cmder) bool {
	_, isWrapped := cmd.(*ticketed)
	return isWrapped || it.commands[cmd] != nil
}

func isTransaction(cmds []redis.Cmder) bool {
	_, endsWithExec := cmds[len(cmds)-1].(*redis.SliceCmd)
	return endsWithExec && cmds[0].Name() == "multi" && cmds[len(cmds)-1].Name() == "exec"
}

func callsOf(cmds []redis.Cmder) []*tickets.Call {
	calls := make([]*tickets.Call, len(cmds))
	for index, cmd := range cmds {
		calls[index] = tickets.NewCall(wordsOf(cmd))
		calls[index].Index = index
	}
	return calls
}

func wordsOf(cmd redis.Cmder) tickets.Words {
	args := cmd.Args()
	return tickets.Words{Count: len(args), At: func(position int) string {
		switch word := args[position].(type) {
		case string:
			return word
		case *string:
			return *cmp.Or(word, new(string))
		case []byte:
			return string(word)
		case encoding.BinaryMarshaler:
			bytes, _ := word.MarshalBinary() // go-redis reports the error when it sends the command.
			return string(bytes)
		default:
			return fmt.Sprint(word)
		}
	}}
}

// watch is tried once, since a Tx cannot change its node. If that node is gone, it waits for the key's new owner, and
// fails as if the key had changed. The application then begins again.
func (it *entrance) watch(ctx context.Context, cmd redis.Cmder, call *tickets.Call) error {
	var err error
	it.sender.issuer.Run(ctx, []*tickets.Call{call}, func([]*tickets.Call) {
		err = it.next(ctx, []redis.Cmder{&ticketed{Cmder: cmd, call: call}})
		call.Replied(nil)
	})
	_, isMoved := redis.IsMovedError(err)
	_, isAsked := redis.IsAskError(err)
	if err == nil || isMoved || isAsked {
		return err
	}
	if isReply(err) && !tickets.IsPassingRefusal(err) || !isReply(err) && !isPassing(err, false) {
		return err
	}
	it.sender.refreshMap(ctx)
	if it.sender.client.Do(ctx, "exists", cmd.Args()[1]).Err() != nil {
		return err
	}
	return redis.TxFailedErr
}

func (it *entrance) runCommands(ctx context.Context, cmds []redis.Cmder, calls []*tickets.Call) error {
	isFirst := true
	it.sender.issuer.Run(ctx, calls, func(pending []*tickets.Call) {
		current := &try{origin: it, commands: make(map[redis.Cmder]*ticketed, len(pending))}
		batch := make([]redis.Cmder, len(pending))
		for position, call := range pending {
			batch[position] = cmds[call.Index]
			current.commands[batch[position]] = &ticketed{Cmder: batch[position], call: call}
		}
		tryCtx := ctx
		for _, call := range pending {
			if wait := call.BlocksFor(); !isFirst && wait > 0 && wait < tickets.Forever {
				current.timeout = max(current.timeout, wait+it.sender.slack)
			}
		}
		if it.isSingle {
			current.name = batch[0].Name()
			if wait := pending[0].BlocksFor(); wait > 0 && wait < tickets.Forever {
				var cancel context.CancelFunc
				tryCtx, cancel = context.WithTimeout(ctx, wait+it.sender.slack)
				defer cancel()
			}
		}
		it.send(tryCtx, batch, current, isFirst)
		isFirst = false
		for _, cmd := range batch {
			if current.wasSplit.Load() && it.isSingle {
				current.commands[cmd].call.Replied(nil)
			} else {
				it.report(ctx, current.commands[cmd].call, cmd.Err(), current.wasSent.Load())
			}
		}
	})
	for index, call := range calls {
		if err := call.Failure(); err != nil {
			cmds[index].SetErr(err)
		}
	}
	return firstError(cmds)
}

func (it *entrance) runTransaction(ctx context.Context, cmds []redis.Cmder, call *tickets.Call) error {
	queued := cmds[1 : len(cmds)-1]
	isFirst := true
	it.sender.issuer.Run(ctx, []*tickets.Call{call}, func([]*tickets.Call) {
		current := &try{origin: it, commands: map[redis.Cmder]*ticketed{queued[0]: {}}, transaction: call}
		it.send(ctx, cmds, current, isFirst)
		isFirst = false
		if transactionError(queued) == redis.Nil && !current.hadNullReply {
			// The cluster's client expects no watch, and so takes a null from EXEC for the reply of each command.
			setErrors(queued, redis.TxFailedErr)
		}
		it.report(ctx, call, transactionError(queued), current.wasSent.Load())
	})
	if err := call.Failure(); err != nil {
		setErrors(queued, err)
	}
	return cmp.Or(transactionError(queued), firstError(queued))
}

// send makes a first try where the application made the call, and any later try through the client.
func (it *entrance) send(ctx context.Context, cmds []redis.Cmder, current *try, isFirst bool) {
	ctx = context.WithValue(ctx, tryKey{}, current)
	setErrors(cmds, nil)
	var err error
	switch client := it.sender.client; {
	case isFirst:
		err = it.forward(ctx, cmds, current)
	case it.isSingle:
		err = client.Process(ctx, cmds[0])
	case current.transaction != nil:
		err = execute(ctx, client.TxPipeline(), cmds[1:len(cmds)-1])
	default:
		err = execute(ctx, client.Pipeline(), cmds)
	}
	if err != nil && firstError(cmds) == nil {
		setErrors(cmds, err)
	}
}

func setErrors(cmds []redis.Cmder, err error) {
	for _, cmd := range cmds {
		cmd.SetErr(err)
	}
}

func execute(ctx context.Context, pipeline redis.Pipeliner, cmds []redis.Cmder) error {
	_ = pipeline.BatchProcess(ctx, cmds...) // It only queues them.
	_, err := pipeline.Exec(ctx)
	return err
}

// forward passes a try on. At the wire it adds the tickets, and notes each command that may have run.
func (it *entrance) forward(ctx context.Context, cmds []redis.Cmder, current *try) error {
	if !it.isAtWire {
		return it.next(ctx, cmds)
	}
	// A node's own pipeline would not tell the cluster's client of redirections, so the next try follows those.
	if current.timeout > 0 && ctx.Value(timeoutKey{}) == nil {
		// This client shares the server's connections and hooks, so the try comes here again.
		patient := it.server.WithTimeout(current.timeout)
		ctx = context.WithValue(ctx, timeoutKey{}, true)
		if it.isSingle {
			return patient.Process(ctx, cmds[0])
		}
		// Each command has its own error. One that was returned here would be given to those that have succeeded, too.
		if err := execute(ctx, patient.Pipeline(), cmds); !isReply(err) {
			return err
		}
		return nil
	}
	wire := slices.Clone(cmds)
	if current.transaction != nil {
		wire[len(wire)-1] = &ticketed{Cmder: wire[len(wire)-1], call: current.transaction}
	}
	wire = slices.DeleteFunc(wire, isPassed)
	if len(wire) == 0 {
		return nil
	}
	for index, cmd := range wire {
		if own := current.commands[cmd]; own != nil && current.transaction == nil {
			wire[index] = own
		}
		if own, isWrapped := wire[index].(*ticketed); isWrapped {
			own.wasSent = false
			own.err = nil
		}
	}
	err := it.next(ctx, wire)
	isBroken := err != nil && !isReply(err)
	if current.transaction != nil {
		current.hadNullReply = slices.ContainsFunc(wire, func(cmd redis.Cmder) bool { return cmd.Err() == redis.Nil })
	} else if len(wire) > 1 {
		markPassed(wire)
	}
	for _, cmd := range wire {
		own, isWrapped := cmd.(*ticketed)
		if !isWrapped || !own.wasSent {
			continue
		}
		current.wasSent.Store(true)
		// An EXEC has no error of its own, but go-redis repeats a transaction that was answered only after a refusal.
		isRefused := isReply(own.Err()) && tickets.IsRefusal(own.Err()) || current.transaction != nil && !isBroken
		// go-redis has stopped halfway through a lone command, at an argument that it cannot encode.
		isUnfinished := it.isSingle && isBroken && strings.HasPrefix(err.Error(), "redis: can't marshal")
		if !isRefused && !isUnfinished {
			own.call.MayHaveRun()
		}
	}
	if isBroken && it.isSingle {
		return brokenTry{err}
	}
	return err
}

func isPassed(cmd redis.Cmder) bool {
	own, isWrapped := cmd.(*ticketed)
	return isWrapped && own.isPassed
}

// markPassed marks each refused command, unless every later one of its tag has had the same refusal, and so follows it.
func markPassed(wire []redis.Cmder) {
	isRefused := func(cmd redis.Cmder) bool {
		own, isWrapped := cmd.(*ticketed)
		return isWrapped && isReply(own.err) && tickets.IsRefusal(own.err)
	}
	if !slices.ContainsFunc(wire, isRefused) {
		return
	}
	laterReplies := map[string]string{}
	for _, cmd := range slices.Backward(wire) {
		own, isWrapped := cmd.(*ticketed)
		if !isWrapped || !own.call.HasTicket {
			continue
		}
		reply := ""
		if isRefused(own) {
			reply = own.err.Error()
		}
		if later, isFollowed := laterReplies[own.call.Tag()]; isFollowed && later != reply {
			own.isPassed = reply != ""
			reply = ""
		}
		laterReplies[own.call.Tag()] = reply
	}
}

func (it *entrance) report(ctx context.Context, call *tickets.Call, err error, wasSent bool) {
	if broken, isBroken := errors.AsType[brokenTry](err); isBroken {
		err = broken.cause
	}
	switch {
	case err == nil || isReply(err):
		call.Replied(err)
		if !call.IsPending() {
			return
		}
	case isPoolFull(err):
		call.FoundNoRoom(err)
		return
	default:
		// forward has already noted each try that may have run.
		call.Failed(err, false, isPassing(err, wasSent))
	}
	it.sender.refreshMap(ctx)
}

// transactionError returns why a transaction has failed as a whole, or nil if it has run.
func transactionError(queued []redis.Cmder) error {
	var cause error
	hasRun := false
	for _, cmd := range queued {
		switch err := cmd.Err(); {
		case err == nil:
			hasRun = true
		case !isReply(err):
			return err
		case cause == nil || redis.IsExecAbortError(cause):
			cause = err
		}
	}
	if hasRun {
		return nil
	}
	return cause
}

func firstError(cmds []redis.Cmder) error {
	for _, cmd := range cmds {
		if err := cmd.Err(); err != nil {
			return err
		}
	}
	return nil
}

func isReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply
}

// isPassing tells whether an error that is not a reply may be gone at the next try.
func isPassing(err error, wasSent bool) bool {
	if wasSent {
		_, isOfNetwork := errors.AsType[net.Error](err)
		return isOfNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	}
	return !isPoolFull(err) && !errors.Is(err, redis.ErrClosed) && !errors.Is(err, context.Canceled)
}

func isPoolFull(err error) bool {
	return errors.Is(err, redis.ErrPoolTimeout) || errors.Is(err, redis.ErrPoolExhausted)
}
