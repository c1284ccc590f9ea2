package main

// Judges what subscribers heard against what was published.

import (
	"fmt"
	"slices"
)

// A Publication is one message. The ids of one connection rise in the order in which it sent them.
type Publication struct {
	Span
	ID, Connection uint64
	Channel        int
	Out            Outcome
	Node           int16
}

// A Subscription is one connection's. The promise holds for each channel from its own answer on.
type Subscription struct {
	Start     int64
	Channels  []int
	Answers   []int64 // When each of the first channels was confirmed.
	Heard     []uint64
	HasLasted bool // It answered a PING after the last message.
	Node      int16
}

const (
	doubledMessage   = "a message came twice"
	foreignMessage   = "a message came that was refused, or not published to that subscriber"
	overtakenMessage = "one connection's messages came out of order"
	missedMessage    = "a subscriber missed a message, and stayed connected"
)

func (r *Record) judgeMessages() (breaches []Breach) {
	byID := map[uint64]Publication{}
	for _, it := range r.Publications {
		byID[it.ID] = it
	}
	for _, s := range r.Subscriptions {
		if what, it := r.judgeSubscription(s, byID); what != "" {
			detail := fmt.Sprintf("%d, published to %s at node %d from %.4f to %.4f s, for a subscriber at node %d since %.4f s",
				it.ID, channelName(it.Channel), it.Node, seconds(it.Start), seconds(it.End), s.Node, seconds(s.Start))
			breaches = append(breaches, Breach{"P77", what, detail, it.Start, -1})
		}
	}
	return breaches
}

func (r *Record) judgeSubscription(s Subscription, byID map[uint64]Publication) (what string, proof Publication) {
	heard, latest := map[uint64]bool{}, map[uint64]uint64{}
	for _, id := range s.Heard {
		it, wasPublished := byID[id]
		switch {
		case !wasPublished || it.Out == refused || !slices.Contains(s.Channels, it.Channel):
			return foreignMessage, it
		case heard[id]:
			return doubledMessage, it
		case id < latest[it.Connection]:
			return overtakenMessage, it
		}
		heard[id] = true
		latest[it.Connection] = id
	}
	for _, it := range r.Publications {
		// A connection that has ended may have lost its last messages, but none from the middle.
		isDue := s.HasLasted || it.ID < latest[it.Connection]
		index := slices.Index(s.Channels[:len(s.Answers)], it.Channel)
		if isDue && !heard[it.ID] && it.Out == done && index >= 0 && it.Start >= s.Answers[index] {
			return missedMessage, it
		}
	}
	return "", Publication{}
}

// troubleAround lengthens a span to the end of the unbroken run of faults that it meets, if it meets any.
func troubleAround(faults []Fault, span Span) Span {
	// The faults are in the order of their starts.
	for _, f := range faults {
		if f.Class != harmless && f.Class != noControl && f.overlaps(span) {
			span.End = max(span.End, min(f.End, forever-faultGrace)+faultGrace)
		}
	}
	return span
}
