package main

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"time"
)

// Times are microseconds since the episode began, on the one clock that all clients share.
const (
	second  = int64(1e6)
	forever = int64(math.MaxInt64)
)

var began = time.Now()

func now() int64 { return time.Since(began).Microseconds() }

func seconds(t int64) float64 { return float64(t) / 1e6 }

// A Cell is the smallest thing that has a history: a string, a field, a member or a counter.
type Cell struct {
	Key, Field string
	Type       CellType
	Slot       uint16
}

type CellType uint8

const (
	register CellType = iota // Each write has a value of its own, which is known by its id.
	presence                 // A member of a set: 1 or 0.
	counter
	bank // The number of a bank's transfers.
)

type Kind uint8

const (
	read      Kind = iota // Val is what was seen, and 0 is "not found".
	readOther             // A failed compare: the value was anything but Val.
	write                 // Of Val. If Prev is not 0, it took the place of Prev.
	remove                // If Prev is not 0, that is what was removed.
	mayRemove             // A FLUSHALL that may have passed this cell by.
	increment             // Val is the result.
)

type Outcome uint8

const (
	done    Outcome = iota
	refused         // Not applied, and never will be.
	unknown         // Applied once at any later time, or never.
)

type Phase uint8

const (
	live       Phase = iota
	final            // Read back after the faults.
	cached           // Not a request: a value that a tracking client still held at a PING.
	restored         // Read back after a restore of everything.
	salvaged         // Read back after a loss was accepted.
	everywhere       // Not a request: a round of FLUSHALL to which every node said OK.
)

// An Op is what one request did to one cell, or saw of it.
type Op struct {
	Call, Ret     int64
	Val, Prev     uint64 // A bank's read has a hash of its accounts in Prev.
	Expires       int64
	early, late   int64 // How far wrong clocks may have moved the expiry. The judge sets these.
	Cell          int32
	Node          int16
	Command, Note uint16 // Indexes of Record.Words.
	Kind          Kind
	Out           Outcome
	Phase         Phase
}

// A Flush is a FLUSHALL at one node. Stayed has the slots that the node claimed before and after it.
type Flush struct {
	Op     Op
	Stayed []bool
}

type Class uint8

const (
	away      Class = iota // The hosts are out, with their memory intact.
	destroyed              // The hosts have lost their memory. It ends when protection is seen again.
	noControl              // It may be that no controller works.
	badLinks
	harmless // To the keys' being readable.
	stopped  // The hosts are out by plan, after a SIGTERM.
)

type Fault struct {
	What       string
	Class      Class
	Hosts      []int
	Start, End int64
}

// An Outage is a stretch in which every try to read a key failed. It ends when the last such try began.
type Outage struct {
	Key, Error  string
	Cell, Width int32
	Start, End  int64
}

type MemorySample struct {
	Largest        int64 // Of one host.
	At, Used, Raw  int64
	Nodes, Clients int
	Calm           bool
}

type Span struct{ Start, End int64 }

// A Skew is a stretch in which one host's time of day was ahead, or behind.
type Skew struct {
	Span
	Ahead int64
}

// A Breach names its promise first. More are added by the faults that the episode had.
type Breach struct {
	Promise, What, Detail string
	At                    int64
	Cell                  int32 // -1 if none.
}

// A Record is all that the judge knows.
type Record struct {
	Episode, Layout, Options string
	Seed                     int64
	Hosts, K, M, Racks       int
	Nodes, Words             []string
	Cells                    []Cell
	Ops                      []Op
	Uses                     []Use
	Handlings                []Handling
	Publications             []Publication
	Subscriptions            []Subscription
	Surges                   []Span
	Sightings                []Sighting
	RateChanges              []RateChange
	Flushes                  []Flush
	Faults                   []Fault
	Outages                  []Outage
	Memory                   []MemorySample
	Uncontrolled, Moving     []Span
	Starvations              []Starvation
	NodeLimit                int64 // --memory, where it is put to the test.
	PowerCutAt               int64
	Until, Announced         int64 // The moment that a restore was asked for, and the one that it promised.
	Skews                    []Skew
	BeyondAt                 int64    // When more than m machines were destroyed, or 0.
	Seen                     []Breach // What one reply, or one process, shows by itself.
	Tested                   map[string]int
	Notes                    map[string]int
	Requests                 int64
	Stall                    int64 // The longest that the check itself was kept waiting for a processor.

	mu    sync.Mutex
	words map[string]uint16
	// Whether hosts are stopped one at a time while another is spare, so that no stock client may see an error.
	HasQuietStops bool
}

func newRecord() *Record {
	return &Record{Words: []string{""}, words: map[string]uint16{"": 0}, Tested: map[string]int{}, Notes: map[string]int{}}
}

func (r *Record) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *Record) word(text string) uint16 {
	r.mu.Lock()
	defer r.mu.Unlock()
	index, ok := r.words[text]
	if !ok && len(r.Words) < math.MaxUint16 {
		index = uint16(len(r.Words))
		r.Words, r.words[text] = append(r.Words, text), index
	}
	return index
}

func (r *Record) wordAt(index uint16) (text string) {
	r.locked(func() { text = r.Words[index] })
	return text
}

func (r *Record) breach(promise, what, format string, args ...any) {
	r.locked(func() {
		if len(r.Seen) < 5000 {
			r.Seen = append(r.Seen, Breach{promise, what, fmt.Sprintf(format, args...), now(), -1})
		}
	})
}

func (r *Record) tested(promises ...string) {
	r.locked(func() {
		for _, promise := range promises {
			r.Tested[promise]++
		}
	})
}

func (r *Record) note(what string, count int) { r.locked(func() { r.Notes[what] += count }) }

func (c Cell) String() string { return strings.TrimSpace(c.Key + " " + c.Field) }

func (r *Record) describe(op Op) string {
	what := [...]string{"saw", "saw other than", "wrote", "removed", "may have removed", "counted to"}[op.Kind]
	text := fmt.Sprintf("%.4f-%.4f %s at %s %s", seconds(op.Call), seconds(op.Ret), r.Words[op.Command], r.Nodes[op.Node], what)
	if op.Ret == forever {
		text = fmt.Sprintf("%.4f-? %s at %s %s", seconds(op.Call), r.Words[op.Command], r.Nodes[op.Node], what)
	}
	if op.Phase == everywhere {
		return fmt.Sprintf("%.4f-%.4f every node said OK to FLUSHALL", seconds(op.Call), seconds(op.Ret))
	}
	switch {
	case op.Kind == read && op.Out != done:
		text += " no answer"
	case op.Kind == read && op.Val == 0:
		text += " nothing"
	case op.Val != 0:
		text += fmt.Sprint(" ", op.Val)
	}
	if op.Prev != 0 && op.Kind != read {
		text += fmt.Sprint(" over ", op.Prev)
	}
	if op.Expires != 0 {
		text += fmt.Sprintf(" until %.4f", seconds(op.Expires))
	}
	text += [...]string{"", " REFUSED ", " UNKNOWN "}[op.Out] + r.Words[op.Note]
	return text + [...]string{"", " (read back)", " (cached)", " (after the restore)", " (after the loss)", ""}[op.Phase]
}

func (r *Record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	if err := gob.NewEncoder(zip).Encode(r); err != nil {
		return err
	}
	return zip.Close()
}

func loadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := &Record{Tested: map[string]int{}, Notes: map[string]int{}}
	return r, gob.NewDecoder(zip).Decode(r)
}
