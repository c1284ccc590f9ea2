// Package goredis makes go-redis run each write exactly once on Stripewell.
//
//	client := goredis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses})
//
// A call gets a ticket, and is sent again with it until it has an answer, its context ends, or 30 s have passed.
package goredis

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/redis/go-redis/v9"

	"stripewell/clients/packages/go/internal/tickets"
)

// ErrUncertain is in the error of a call that may or may not have run. Test for it with errors.Is.
var ErrUncertain = tickets.ErrUncertain

// NewClusterClient is redis.NewClusterClient with tickets. It keeps any timeout that the options set.
func NewClusterClient(options *redis.ClusterOptions) *redis.ClusterClient {
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, tickets.DialTimeout)
	own.ReadTimeout = cmp.Or(own.ReadTimeout, tickets.TryTimeout)
	own.DialerRetries = cmp.Or(own.DialerRetries, 1)
	own.MaxRedirects = cmp.Or(own.MaxRedirects, 8)
	own.MaxRetries = -1
	own.ContextTimeoutEnabled = true
	cluster := redis.NewClusterClient(&own)
	sender := newSender(cluster, cluster.ReloadState)
	cluster.AddHook(hook{sender: sender})
	cluster.OnNewNode(func(node *redis.Client) { node.AddHook(hook{sender: sender, isAtWire: true}) })
	return cluster
}

// NewClient is redis.NewClient with tickets, for a gateway. It keeps any timeout that the options set.
func NewClient(options *redis.Options) *redis.Client {
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, tickets.DialTimeout)
	own.ReadTimeout = cmp.Or(own.ReadTimeout, tickets.TryTimeout)
	own.MaxRetries = -1
	own.ContextTimeoutEnabled = true
	client := redis.NewClient(&own)
	client.AddHook(hook{sender: newSender(client, func(context.Context) {}), isAtWire: true})
	return client
}

func newSender(client redis.UniversalClient, refreshMap func(context.Context)) *sender {
	readClock := func(ctx context.Context) (time.Time, error) { return client.Time(ctx).Result() }
	return &sender{client: client, refreshMap: refreshMap, issuer: tickets.NewIssuer(readClock)}
}

// A cluster's hook sees a call once, before the routing. A node's hook sees each try, and so does a gateway's.
type hook struct {
	sender   *sender
	isAtWire bool
}

func (hook) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return tickets.CloseWithReset(next(ctx, network, address))
	}
}

func (it hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	sendOne := func(ctx context.Context, cmds []redis.Cmder) error {
		err := next(ctx, cmds[0])
		cmds[0].SetErr(err)
		return err
	}
	own := &entrance{hook: it, next: sendOne, isSingle: true}
	return func(ctx context.Context, cmd redis.Cmder) error { return own.process(ctx, []redis.Cmder{cmd}) }
}

func (it hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return (&entrance{hook: it, next: next}).process
}
