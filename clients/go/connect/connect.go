// Package connect has settings with which go-redis recovers quickly, and sends no write twice, without tickets. See
// docs/develop.md.
package connect

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// CallTimeout is for the context of each call to a cluster. Without one, go-redis tries a silent node for 7 s.
const CallTimeout = time.Second

// RefreshInterval is how often the map is fetched while no call fails. Make it 30 s in a large cluster.
var RefreshInterval = time.Second

func ToCluster(addresses []string) *redis.ClusterClient {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:                      addresses,
		Dialer:                     dialSendOnce,
		ContextTimeoutEnabled:      true,
		DialTimeout:                time.Second,
		ReadTimeout:                time.Second,
		MaxRedirects:               8,
		ClusterStateReloadInterval: RefreshInterval,
	})
	cluster.AddHook(refreshOnFailure{cluster})
	return cluster
}

// refreshOnFailure has the map refreshed when a call gets no answer. go-redis does that only after a redirection.
type refreshOnFailure struct{ cluster *redis.ClusterClient }

func (refreshOnFailure) DialHook(next redis.DialHook) redis.DialHook { return next }

func (it refreshOnFailure) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error { return it.check(ctx, next(ctx, cmd)) }
}

func (it refreshOnFailure) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		err := next(ctx, cmds)
		for _, cmd := range cmds {
			_ = it.check(ctx, cmd.Err())
		}
		return err
	}
}

func (it refreshOnFailure) check(ctx context.Context, err error) error {
	var answer redis.Error
	if err != nil && !errors.As(err, &answer) && !errors.Is(err, context.Canceled) {
		it.cluster.ReloadState(ctx)
	}
	return err
}

func ToGateway(address string) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: address, ReadTimeout: 5 * time.Second, MaxRetries: -1})
}

// sendOnce hides the kind of a connection's errors. After a timeout or an EOF the cluster client would send the
// request again, and its only limit on that also limits redirections.
type sendOnce struct {
	*net.TCPConn
	// A subscriber sends no write. go-redis must see its timeouts, or would drop it at each.
	isSubscriber atomic.Bool
}

var subscription = regexp.MustCompile(`^\*\d+\r\n\$\d+\r\n[ps]?subscribe\r\n`)

// For TLS, wrap the result in tls.Client.
func dialSendOnce(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// A close then discards a request that the network has yet to deliver, so that it cannot run late.
	_ = conn.(*net.TCPConn).SetLinger(0)
	return &sendOnce{TCPConn: conn.(*net.TCPConn)}, nil
}

func (c *sendOnce) Read(bytes []byte) (int, error) { return c.uncertain(c.TCPConn.Read(bytes)) }

func (c *sendOnce) Write(bytes []byte) (int, error) {
	if subscription.Match(bytes) {
		c.isSubscriber.Store(true)
	}
	return c.uncertain(c.TCPConn.Write(bytes))
}

func (c *sendOnce) uncertain(count int, err error) (int, error) {
	if err != nil && !c.isSubscriber.Load() {
		err = fmt.Errorf("UNCERTAIN %v", err)
	}
	return count, err
}
