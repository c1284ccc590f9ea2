package main

// Publishers and subscribers at every node.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const channelCount = 24

func channelName(channel int) string { return fmt.Sprint("horn:", channel) }

// The message tells of the script's own write, which must then never be lost.
const announceScript = `
local count = redis.call('INCR', KEYS[1])
redis.call('PUBLISH', ARGV[1], ARGV[2] .. ' ' .. count)
return count`

// publish sends one pipeline of messages. A message is its id, and from a script also the time of the call, a
// counter's cell, and its count.
func (c *client) publish(node int16, connection uint64, counters []*key) {
	var commands []command
	var sent []Publication
	var counted []*key
	call := now()
	for range oneOf(c.rng, 1, 1, 3, 8) {
		it := Publication{ID: c.ids.Add(1), Connection: connection, Channel: c.rng.Intn(channelCount), Node: node}
		words, k := command{"PUBLISH", channelName(it.Channel), fmt.Sprint(it.ID)}, oneOf(c.rng, counters...)
		if c.owner(k.slot) == node || c.rec.Nodes[node] == openGatewayAddress && c.rng.Intn(4) > 0 {
			words = command{"EVAL", announceScript, "1", k.name, channelName(it.Channel), fmt.Sprint(it.ID, call, k.cell)}
		}
		commands = append(commands, words)
		sent = append(sent, it)
		counted = append(counted, k)
	}
	replies, times := c.send(node, commands...)
	for i, words := range commands {
		op := c.outcome(node, words[0], replies[i], call, times[i])
		sent[i].Span = Span{call, times[i]}
		sent[i].Out = op.Out
		if words[0] == "EVAL" {
			c.noteIncrement(counted[i])(replies[i], op)
		}
	}
	c.rec.locked(func() { c.rec.Publications = append(c.rec.Publications, sent...) })
}

// subscribe listens on one connection until it ends. Once `isOver` is closed, a PING shows that it had not.
func (c *client) subscribe(node int16, isOver chan bool) {
	defer c.hangUp(node)
	it, commands := Subscription{Node: node}, []command{{"PSUBSCRIBE", "horn:*"}}
	it.Channels = c.rng.Perm(channelCount)
	if c.rng.Intn(3) > 0 {
		it.Channels, commands = it.Channels[:channelCount/3], nil
		for _, channel := range it.Channels {
			commands = append(commands, command{"SUBSCRIBE", channelName(channel)})
		}
	}
	if replies, _ := c.send(node, command{"PING"}); replies[0] != "PONG" {
		return
	}
	link, hasEnded := c.conns[node], make(chan bool)
	defer close(hasEnded)
	link.SetDeadline(time.Time{})
	link.Write(encode(commands))
	go func() {
		select {
		case <-isOver:
			link.SetDeadline(time.Now().Add(10 * time.Second))
			link.Write(encode([]command{{"PING"}}))
		case <-hasEnded:
		}
	}()
	it.Start = now()
	for !it.HasLasted {
		r, err := link.read()
		if _, isRefused := r.(failure); err != nil || isRefused {
			break
		}
		switch dig(r, 0) {
		case "subscribe":
			it.Answers = append(it.Answers, now())
		case "psubscribe":
			it.Answers = slices.Repeat([]int64{now()}, channelCount)
		case "message":
			it.Heard = append(it.Heard, c.hear(node, dig(r, 2)))
		case "pmessage":
			it.Heard = append(it.Heard, c.hear(node, dig(r, 3)))
		case "pong":
			it.HasLasted = true
		default:
			c.rec.breach("P4", "a reply of the wrong form", "to a subscriber at %s: %.200q", c.rec.Nodes[node], fmt.Sprint(r))
		}
	}
	c.rec.locked(func() { c.rec.Subscriptions = append(c.rec.Subscriptions, it) })
	c.rec.note("messages that subscribers heard", len(it.Heard))
}

// hear gives a message's id. One from a script enters the record as a read of the count that it tells of.
func (c *client) hear(node int16, message reply) (id uint64) {
	op := Op{Ret: now(), Node: node, Command: c.word("a message")}
	if n, _ := fmt.Sscan(fmt.Sprint(message), &id, &op.Call, &op.Cell, &op.Val); n == 4 {
		c.add(op, op.Cell, read, op.Val)
	}
	return id
}

// withChannels plays an episode while every node has a publisher and two subscribers.
func withChannels(episode func(*run)) func(*run) {
	return func(r *run) {
		r.rec.tested("P77")
		var publishers, subscribers sync.WaitGroup
		var isQuiet atomic.Bool
		isOver := make(chan bool)
		counters := slices.DeleteFunc(slices.Clone(r.load.keys), func(k *key) bool { return k.kind != counterKey })
		var nodes []int16
		for node := range int16(len(r.rec.Nodes)) {
			nodes = append(nodes, node)
		}
		patience := 4 * time.Second
		if slices.Contains(r.rec.Nodes, openGatewayAddress) {
			nodes, patience = append(nodes, slices.Repeat([]int16{r.gatewayNode()}, 5)...), gatewayPatience
		}
		for _, node := range nodes {
			r.load.spawn(&publishers, int(node)%2, patience, func(c *client) {
				for connection := uint64(0); !isQuiet.Load(); sleep(0.1 * c.rng.Float64()) {
					if c.conns[node] == nil {
						connection = c.ids.Add(1)
					}
					c.publish(node, connection, counters)
				}
			})
			for crowd := range 2 {
				r.load.spawn(&subscribers, crowd, 2*time.Second, func(c *client) {
					for ; !isQuiet.Load(); sleep(0.2) {
						c.subscribe(node, isOver)
					}
				})
			}
		}
		sleep(1)
		episode(r)
		r.settle(false)
		// So that even the latest subscriptions are owed some messages.
		sleep(seconds(faultGrace) + 1)
		isQuiet.Store(true)
		publishers.Wait()
		sleep(2)
		close(isOver)
		subscribers.Wait()
	}
}
