// Package goredis makes go-redis run each write exactly once on Stripewell.
//
//	client := goredis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses})
//
// A call gets a ticket, and is sent again with it until it has an answer, its context ends, or 30 s have passed.
package goredis

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/redis/go-redis/v9"

	"stripewell/clients/packages/go/internal/tickets"
)

// ErrUncertain is in the error of a call that may or may not have run. Test for it with errors.Is.
var ErrUncertain = tickets.ErrUncertain

// With a pool for pipelines, go-redis honours FullDuplex, and then writes a command before a hook can give it a ticket.
const noPipelinePool = -1

// NewClusterClient is redis.NewClusterClient with tickets. It keeps any timeout that the options set.
func NewClusterClient(options *redis.ClusterOptions) *redis.ClusterClient {
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, tickets.DialTimeout)
	own.ReadTimeout = cmp.Or(own.ReadTimeout, tickets.TryTimeout)
	own.DialerRetries = cmp.Or(own.DialerRetries, 1)
	own.MaxRedirects = cmp.Or(own.MaxRedirects, 8)
	own.MaxRetries = -1
	own.ContextTimeoutEnabled = true
	own.PipelinePoolSize = noPipelinePool
	isStreaming := own.StreamingCredentialsProvider != nil
	logins := watchLogins(own.Username, isStreaming, &own.CredentialsProvider, &own.CredentialsProviderContext)
	cluster := redis.NewClusterClient(&own)
	sender := newSender(cluster, cluster.ReloadState, own.ReadTimeout, logins)
	cluster.AddHook(hook{sender: sender})
	cluster.OnNewNode(func(node *redis.Client) { node.AddHook(hook{sender: sender, server: node, isAtWire: true}) })
	return cluster
}

// NewClient is redis.NewClient with tickets, for a gateway. It keeps any timeout that the options set.
func NewClient(options *redis.Options) *redis.Client {
	own := *options
	own.DialTimeout = cmp.Or(own.DialTimeout, tickets.DialTimeout)
	own.ReadTimeout = cmp.Or(own.ReadTimeout, tickets.TryTimeout)
	own.MaxRetries = -1
	own.ContextTimeoutEnabled = true
	own.PipelinePoolSize = noPipelinePool
	isStreaming := own.StreamingCredentialsProvider != nil
	logins := watchLogins(own.Username, isStreaming, &own.CredentialsProvider, &own.CredentialsProviderContext)
	client := redis.NewClient(&own)
	sender := newSender(client, func(context.Context) {}, own.ReadTimeout, logins)
	client.AddHook(hook{sender: sender, server: client, isAtWire: true})
	return client
}

// A streaming provider's users are seen in the commands that log in.
func watchLogins(
	user string, isStreaming bool,
	plain *func() (string, string), withContext *func(context.Context) (string, string, error),
) *tickets.Logins {
	logins := &tickets.Logins{}
	if provide := *withContext; provide != nil {
		*withContext = func(ctx context.Context) (user, password string, err error) {
			if user, password, err = provide(ctx); err == nil {
				user, password = logins.Admit(user, password)
			}
			return user, password, err
		}
	} else if provide := *plain; provide != nil {
		*plain = func() (string, string) { return logins.Admit(provide()) }
	} else if !isStreaming {
		return tickets.LoginsAs(user)
	}
	return logins
}

type sender struct {
	client     redis.UniversalClient
	issuer     *tickets.Issuer
	refreshMap func(context.Context)
	// How much longer than its own timeout a blocking command waits for its reply.
	slack time.Duration
}

func newSender(
	client redis.UniversalClient, refreshMap func(context.Context), readTimeout time.Duration, logins *tickets.Logins,
) *sender {
	own := &sender{client: client, refreshMap: refreshMap, slack: max(readTimeout, tickets.TryTimeout)}
	own.issuer = tickets.NewIssuer(own, logins)
	return own
}

func (it *sender) ReadClock(ctx context.Context) (time.Time, error) {
	return it.client.Time(ctx).Result()
}

func (it *sender) Send(ctx context.Context, words []string, key string) (bool, error) {
	cmd := redis.NewCmd(ctx, append(argsOf(words, 1), key)...)
	cmd.SetFirstKeyPos(int8(len(words)))
	err := it.client.Process(ctx, cmd)
	if err != nil && (!isReply(err) || tickets.IsPassingRefusal(err)) {
		it.refreshMap(ctx)
	}
	// A closed client sends nothing more, so the call behind this fails by itself.
	return isReply(err) || errors.Is(err, redis.ErrClosed), err
}

// A cluster's hook sees a call once, before the routing. A node's hook sees each try, and so does a gateway's.
type hook struct {
	sender   *sender
	isAtWire bool
	// The client of the node or the gateway, at the wire.
	server *redis.Client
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
