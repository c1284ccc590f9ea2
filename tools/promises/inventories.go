package main

// Values that compress, and that are edited a little at a time: hashes of items and counters, and strings that grow.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	inventoryFields = 24
	// Counters lie among the items, so that an edit of either shifts the other.
	counterEvery = 4
)

func isCounterField(i int32) bool { return i%counterEvery == 1 }

// A diary's length counts its entries.
func diaryEntry(k *key) string { return fmt.Sprintf(`{"good":"lantern","by":%q},`, k.name) }

func (c *client) appendEntry(k *key) step {
	return step{command{"APPEND", k.name, diaryEntry(k)}, func(r reply, op Op) {
		if length, ok := r.(int64); ok {
			r = length / int64(len(diaryEntry(k)))
		}
		c.noteIncrement(k)(r, op)
	}}
}

// entries counts those of a diary, in a reply to GET or APPEND.
func entries(k *key, r reply) (count int64, isSound bool) {
	size := int64(len(diaryEntry(k)))
	if length, ok := r.(int64); ok {
		return length / size, length%size == 0
	}
	text, ok := r.(string)
	count = int64(len(text)) / size
	return count, r == nil || ok && text == strings.Repeat(diaryEntry(k), int(count))
}

func (c *client) readDiary(k *key) step {
	return step{command{"GET", k.name}, func(r reply, op Op) {
		count, isSound := entries(k, r)
		if op.Out == done && !isSound {
			c.rec.breach("P29", "a damaged value, or another key's", "%s, %s: %.200q", k.name, c.rec.describeLive(op), r)
			return
		}
		c.add(op, k.cell, read, uint64(count))
	}}
}

func (c *client) noteInventoryField(k *key, i int32, r reply, op Op) {
	if !isCounterField(i) {
		c.noteRead(k, k.cell+i)(r, op)
	} else if count, ok := c.number(r, op); ok {
		c.add(op, k.cell+i, read, uint64(count))
	}
}

func (c *client) readInventory(k *key) step {
	return step{command{"HGETALL", k.name}, func(r reply, op Op) {
		items, ok := as[[]reply](c, r, op)
		if !ok {
			return
		}
		values := make([]reply, k.width)
		for pair := range slices.Chunk(items, 2) {
			i, err := strconv.Atoi(strings.TrimPrefix(fmt.Sprint(pair[0]), "f"))
			if err != nil || i < 0 || i >= len(values) || values[i] != nil {
				c.rec.breach("P29", "a member that is foreign, or there twice", "%s, %s: %.60q", k.name, c.rec.describeLive(op), pair[0])
				return
			}
			values[i] = pair[1]
		}
		for i, value := range values {
			c.noteInventoryField(k, int32(i), value, op)
		}
	}}
}

// putItems writes these fields, but for the counters among them.
func (c *client) putItems(k *key, first, count int32) step {
	id, words, cells := c.ids.Add(1), command{"HSET", k.name}, []int32{}
	for i := first; i < first+count; i++ {
		if !isCounterField(i) {
			words, cells = append(words, field(i), makeValue(k.style, k.cell+i, id)), append(cells, k.cell+i)
		}
	}
	return step{words, func(_ reply, op Op) {
		for _, cell := range cells {
			c.add(op, cell, write, id)
		}
	}}
}

const twoEditsScript = `
redis.call('HSET', KEYS[1], ARGV[2], ARGV[3])
return redis.call('HINCRBY', KEYS[1], ARGV[1], 1)`

func (c *client) inventoryStep(k *key) step {
	i := c.rng.Int31n(k.width)
	increments := c.noteIncrement(&key{cell: k.cell + i})
	switch dice := c.rng.Intn(10); {
	case dice == 0:
		return c.readInventory(k)
	case dice < 3:
		return step{command{"HGET", k.name, field(i)}, func(r reply, op Op) { c.noteInventoryField(k, i, r, op) }}
	case isCounterField(i) && dice < 5:
		put := c.putItems(k, i-1, 1)
		return step{slices.Concat(command{"EVAL", twoEditsScript, "1", k.name, field(i)}, put.command[2:]), func(r reply, op Op) {
			put.note(r, op)
			increments(r, op)
		}}
	case isCounterField(i) || dice < 6:
		i = i - i%counterEvery + 1
		return step{command{"HINCRBY", k.name, field(i), "1"}, c.noteIncrement(&key{cell: k.cell + i})}
	case dice == 6:
		return step{command{"HDEL", k.name, field(i)}, c.noteRemoval(k.cell+i, 1)}
	}
	return c.putItems(k, i, 1)
}

// withInventories notes after an episode how many inventories are stored compressed. No other tests the edits.
func withInventories(episode func(*run)) func(*run) {
	return func(r *run) {
		episode(r)
		r.settle(false)
		inventories := slices.DeleteFunc(slices.Clone(r.load.keys), func(k *key) bool { return k.kind != inventoryKey })
		// Two thirds of what an inventory takes uncompressed.
		const compressedBytes = inventoryFields * 40
		r.load.sweep(inventories, live, 0, func(_ *client, k *key) step {
			return step{command{"MEMORY", "USAGE", k.name}, func(bytes reply, _ Op) {
				if bytes, ok := bytes.(int64); ok {
					r.rec.note(map[bool]string{true: "inventories that were stored compressed", false: "inventories that were not"}[bytes < compressedBytes], 1)
				}
			}}
		})
	}
}
