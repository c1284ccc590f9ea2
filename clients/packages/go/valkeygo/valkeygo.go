// Package valkeygo makes valkey-go run each write exactly once on Stripewell.
//
//	client, err := valkeygo.NewClient(valkey.ClientOption{InitAddress: addresses})
//
// A call gets a ticket, and is sent again with it until it has an answer, its context ends, or 30 s have passed.
package valkeygo

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"stripewell/clients/packages/go/internal/tickets"
)

// ErrUncertain is in the error of a call that may or may not have run. Test for it with errors.Is.
var ErrUncertain = tickets.ErrUncertain

const (
	resubscriptionPause = 100 * time.Millisecond
	redirectionPause    = 5 * time.Millisecond
)

// The connection is given back after the call, so a later call would run with no watch, or outside its transaction.
var errNeedsSession = errors.New("nothing was sent: use Dedicated, or send WATCH and MULTI in one call with their EXEC")

// NewClient is valkey.NewClient with tickets, for the nodes or for a gateway. It keeps the option's timeouts.
func NewClient(option valkey.ClientOption) (valkey.Client, error) {
	if option.ConnLifetime != 0 {
		return nil, errors.New("leave ConnLifetime unset, since with it valkey-go hides that it has sent a write twice")
	}
	option.Dialer.Timeout = cmp.Or(option.Dialer.Timeout, tickets.DialTimeout)
	option.ConnWriteTimeout = cmp.Or(option.ConnWriteTimeout, tickets.TryTimeout)
	resubscribes := !option.DisableRetry
	// valkey-go would try a read for ever, and a transaction's commands one by one.
	option.DisableRetry = true
	// valkey-go would follow redirections for ever, with no pause. It takes a limit of 0 for none.
	option.ClusterOption.MaxMovedRedirections = 1
	if option.DialCtxFn == nil && option.DialFn == nil {
		option.DialCtxFn = dial
	}
	logins := tickets.LoginsAs(option.Username)
	if provide := option.AuthCredentialsFn; provide != nil {
		logins = &tickets.Logins{}
		option.AuthCredentialsFn = func(node valkey.AuthCredentialsContext) (login valkey.AuthCredentials, err error) {
			if login, err = provide(node); err == nil {
				login.Username, login.Password = logins.Admit(login.Username, login.Password)
			}
			return login, err
		}
	}
	inner, err := valkey.NewClient(option)
	if err != nil {
		return nil, err
	}
	own := &client{Client: inner, slack: option.ConnWriteTimeout, resubscribes: resubscribes}
	own.issuer = tickets.NewIssuer(library{own}, logins)
	return own, nil
}

func dial(ctx context.Context, address string, dialer *net.Dialer, security *tls.Config) (net.Conn, error) {
	if security != nil {
		return tickets.CloseWithReset((&tls.Dialer{NetDialer: dialer, Config: security}).DialContext(ctx, "tcp", address))
	}
	return tickets.CloseWithReset(dialer.DialContext(ctx, "tcp", address))
}

type client struct {
	valkey.Client
	issuer *tickets.Issuer
	// How much longer than its own timeout a blocking command waits for its reply.
	slack           time.Duration
	resubscribes    bool
	isClosed        atomic.Bool
	isCheckingOwner atomic.Bool
	routes          routes
}

func (it *client) Close() {
	it.isClosed.Store(true)
	it.Client.Close()
}

type library struct{ *client }

func (it library) Send(ctx context.Context, words []string, key string) (bool, error) {
	result := it.Client.Do(ctx, it.B().Arbitrary(words...).Keys(key).Build())
	// A closed client sends nothing more, so the call behind this fails by itself.
	return result.NonValkeyError() == nil || it.isClosed.Load(), result.Error()
}

func (it library) ReadClock(ctx context.Context) (time.Time, error) {
	parts, err := it.Client.Do(ctx, it.B().Time().Build()).AsIntSlice()
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(parts[0], parts[1]*1000), nil
}

func (it *client) Do(ctx context.Context, cmd valkey.Completed) valkey.ValkeyResult {
	if cmd.NoReply() {
		return it.Client.Do(ctx, cmd)
	}
	return it.DoMulti(ctx, cmd)[0]
}

func (it *client) DoMulti(ctx context.Context, cmds ...valkey.Completed) []valkey.ValkeyResult {
	for _, cmd := range cmds {
		// The cluster's client would not know an EXEC with a ticket, and would redirect its commands one by one.
		if name := nameOf(cmd); name == "MULTI" || name == "WATCH" {
			if !slices.ContainsFunc(cmds, func(other valkey.Completed) bool { return nameOf(other) == "EXEC" }) {
				return slices.Repeat([]valkey.ValkeyResult{valkey.NewErrorResult(errNeedsSession)}, len(cmds))
			}
			session, release := it.Dedicate()
			defer release()
			return session.DoMulti(ctx, cmds...)
		}
	}
	if results := it.runAsOne(ctx, cmds); results != nil {
		return results
	}
	return it.run(ctx, requestsOf(withSlots(cmds)), (&pipeline{client: it}).send)
}

func (it *client) DoCache(ctx context.Context, cmd valkey.Cacheable, ttl time.Duration) valkey.ValkeyResult {
	cmd = cmd.Pin()
	return followRedirections(ctx, func() []valkey.ValkeyResult {
		return []valkey.ValkeyResult{it.Client.DoCache(ctx, cmd, ttl)}
	})[0]
}

func (it *client) DoMultiCache(ctx context.Context, reads ...valkey.CacheableTTL) []valkey.ValkeyResult {
	for index := range reads {
		reads[index].Cmd = reads[index].Cmd.Pin()
	}
	return followRedirections(ctx, func() []valkey.ValkeyResult { return it.Client.DoMultiCache(ctx, reads...) })
}

// followRedirections reads again while a key is being moved, since valkey-go now follows only one redirection.
func followRedirections(ctx context.Context, read func() []valkey.ValkeyResult) []valkey.ValkeyResult {
	isRedirection := func(result valkey.ValkeyResult) bool {
		reply, isReply := valkey.IsValkeyErr(result.Error())
		return isReply && (strings.HasPrefix(reply.Error(), "MOVED") || strings.HasPrefix(reply.Error(), "ASK"))
	}
	for start := time.Now(); ; time.Sleep(redirectionPause) {
		results := read()
		if !slices.ContainsFunc(results, isRedirection) || ctx.Err() != nil || time.Since(start) > tickets.Patience {
			return results
		}
	}
}

// Receive subscribes again after a failure, as valkey-go does when its retries are on.
func (it *client) Receive(ctx context.Context, subscribe valkey.Completed, handle func(valkey.PubSubMessage)) error {
	for subscribe = subscribe.Pin(); ; time.Sleep(resubscriptionPause) {
		err := it.Client.Receive(ctx, subscribe, handle)
		_, isReply := valkey.IsValkeyErr(err)
		isPassing := err != nil && (!isReply || tickets.IsPassingRefusal(err))
		if !isPassing || !it.resubscribes || ctx.Err() != nil || it.isClosed.Load() {
			return err
		}
	}
}

func (it *client) Dedicate() (valkey.DedicatedClient, func()) {
	own := &session{client: it}
	own.DedicatedClient, own.release = it.Client.Dedicate()
	return own, own.end
}

func (it *client) Dedicated(use func(valkey.DedicatedClient) error) error {
	own, release := it.Dedicate()
	defer release()
	return use(own)
}

// A session has a connection to itself, which it replaces after a failure. An EXEC names the session's watches, so it
// cannot run on a connection that lacks them.
type session struct {
	valkey.DedicatedClient
	release func()
	client  *client
	watches []*tickets.Call
	// The commands since a MULTI whose EXEC has yet to come.
	open []valkey.Completed
	// The node that has answered the last try with ASK.
	asked valkey.Client
}

// end closes a connection that may still have a watch, which would fail the transaction of its next user.
func (it *session) end() {
	if it.watches != nil {
		it.watches = nil
		it.DedicatedClient.Close()
	}
	it.release()
}

func (it *session) Do(ctx context.Context, cmd valkey.Completed) valkey.ValkeyResult {
	if cmd.NoReply() {
		return it.DedicatedClient.Do(ctx, cmd)
	}
	return it.DoMulti(ctx, cmd)[0]
}

func (it *session) DoMulti(ctx context.Context, cmds ...valkey.Completed) (results []valkey.ValkeyResult) {
	for len(cmds) > 0 {
		end := 0
		for end < len(cmds) && nameOf(cmds[end]) != "MULTI" && it.open == nil {
			end++
		}
		if end > 0 {
			results = append(results, it.run(ctx, cmds[:end])...)
			cmds = cmds[end:]
			continue
		}
		for end < len(cmds) && nameOf(cmds[end]) != "EXEC" && nameOf(cmds[end]) != "DISCARD" {
			end++
		}
		if end == len(cmds) {
			return append(results, it.queue(ctx, cmds)...)
		}
		results = append(results, it.finishTransaction(ctx, cmds[:end+1])...)
		cmds = cmds[end+1:]
	}
	return results
}

// queue sends a part of a transaction, and keeps it in case the whole must be sent again.
func (it *session) queue(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
	for _, cmd := range cmds {
		it.open = append(it.open, cmd.Pin())
	}
	return it.DedicatedClient.DoMulti(ctx, cmds...)
}

func (it *session) finishTransaction(ctx context.Context, last []valkey.Completed) []valkey.ValkeyResult {
	alreadySent := len(it.open)
	whole := append(it.open, last...)
	it.open = nil
	if nameOf(last[len(last)-1]) == "DISCARD" {
		it.watches = nil
		return it.DedicatedClient.DoMulti(ctx, last...)
	}
	transaction := transactionOf(whole, it.watches)
	it.watches = nil
	sendRest := func(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
		skipped := alreadySent
		alreadySent = 0
		if skipped == 0 {
			return it.send(ctx, cmds)
		}
		results := append(make([]valkey.ValkeyResult, skipped), it.DedicatedClient.DoMulti(ctx, cmds[skipped:]...)...)
		it.leaveIfFailed(results)
		return results
	}
	results := it.client.run(ctx, []*request{transaction}, sendRest)
	return results[len(results)-len(last):]
}

func (it *session) run(ctx context.Context, cmds []valkey.Completed) []valkey.ValkeyResult {
	requests := requestsOf(cmds)
	for index, cmd := range cmds {
		switch nameOf(cmd) {
		case "WATCH":
			it.watches = append(it.watches, requests[index].call)
		case "UNWATCH":
			it.watches = nil
		}
	}
	return it.client.run(ctx, requests, it.send)
}

func (it *session) send(ctx context.Context, cmds []valkey.Completed) (results []valkey.ValkeyResult) {
	if node := it.asked; node != nil {
		// The connection that follows an ASK is closed afterwards, so a WATCH on it counts as lost.
		visit, _ := node.Dedicate()
		results = visit.DoMulti(ctx, append([]valkey.Completed{node.B().Asking().Build()}, cmds...)...)[1:]
		visit.Close()
	} else {
		results = it.DedicatedClient.DoMulti(ctx, cmds...)
	}
	it.leaveIfFailed(results)
	return results
}

// leaveIfFailed closes the connection if the next try needs another. valkey-go has refreshed its map by itself.
func (it *session) leaveIfFailed(results []valkey.ValkeyResult) {
	it.asked = nil
	for _, result := range results {
		reply, isReply := valkey.IsValkeyErr(result.Error())
		if isReply {
			if address, isAsked := reply.IsAsk(); isAsked {
				it.asked = it.client.Nodes()[address]
				return
			}
		}
		if result.NonValkeyError() != nil || isReply && tickets.IsPassingRefusal(reply) {
			it.DedicatedClient.Close()
			it.DedicatedClient, it.release = it.client.Client.Dedicate()
			return
		}
	}
}

func nameOf(cmd valkey.Completed) string { return strings.ToUpper(cmd.Commands()[0]) }
