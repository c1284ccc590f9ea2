package main

// A game's back end on the stock libraries: sessions, inventories, and purchases under WATCH.
// Each player belongs to one worker, which waits for each answer, so a cell's uses never overlap.

import (
	"cmp"
	"fmt"
	"math"
	"math/rand"
	"strconv"
	"sync"
	"sync/atomic"
)

const (
	// Of each library. The steady ones always play. The others join them in a rush, which leaves a pool
	// with idle connections, as a peak does.
	gameWorkers, steadyWorkers = 24, 8
	// The first of the steady workers also make purchases.
	watchingWorkers  = 3
	playersPerWorker = 120
	batchPlayers     = 40
)

type game struct {
	*load
	libraries []*library
	rush      atomic.Pointer[rush]
	isOver    atomic.Bool
	playing   sync.WaitGroup
}

// In a rush, nobody pauses. If it has a host, all play with that host's players.
type rush struct {
	host  *machine
	until int64
}

type gameWorker struct {
	*game
	library, rival *library
	index          int
	rng            *rand.Rand
	players        []player
	phase          Phase
	uses           []Use
}

type player int32

func (p player) key(name string) string { return fmt.Sprintf("%s:{player%d}", name, p) }

// An action is a command, and the use that it makes of one cell.
type action struct {
	player  player
	command command
	use     Use
}

func (l *load) startGame(settings librarySettings) *game {
	// The second half of a library's workers are the rivals of the previous library's.
	g := &game{load: l, libraries: l.cluster.startLibraries(2*gameWorkers, settings)}
	g.rush.Store(&rush{})
	var workers []*gameWorker
	for i, library := range g.libraries {
		for index := range gameWorkers {
			w := &gameWorker{game: g, library: library, rival: g.libraries[(i+1)%len(g.libraries)], index: index,
				rng: rand.New(rand.NewSource(l.rec.Seed<<20 + l.clients.Add(1)))}
			for j := range playersPerWorker {
				w.players = append(w.players, player(len(workers)*playersPerWorker+j))
			}
			workers = append(workers, w)
		}
	}
	// No fault begins before each library has loaded and connected.
	each(workers, func(w *gameWorker) { w.do(w.library, byCommand, w.put(w.players[0], "session")) })
	for _, w := range workers {
		g.playing.Go(w.play)
	}
	return g
}

// stop has each worker read all of its players back.
func (g *game) stop() {
	g.isOver.Store(true)
	g.playing.Wait()
	each(g.libraries, g.cluster.stopLibrary)
}

func (g *game) startRush(host *machine, length float64) {
	g.rush.Store(&rush{host, now() + int64(length*float64(second))})
}

func (w *gameWorker) play() {
	for !w.isOver.Load() {
		switch rush := w.rush.Load(); {
		case now() < rush.until:
			w.turn(w.playerAt(rush.host))
		case w.index < steadyWorkers:
			w.turn(w.playerAt(nil))
			sleep(0.04 * w.rng.Float64())
		default:
			sleep(0.02)
		}
	}
	w.phase = final
	for _, p := range w.players {
		reads := []action{get(p, "session"), get(p, "seen"), get(p, "gold"), count(p, "coins"), count(p, "arrows"), count(p, "spent")}
		for deadline := now() + 15*second; !w.do(w.library, byPipeline, reads...); sleep(0.2) {
			if now() > deadline {
				w.rec.breach("P1", "saved keys stay refused", "those of %s, through %s", p.key("*"), w.library.name)
				w.handIn()
				return
			}
		}
	}
	w.handIn()
}

func (w *gameWorker) handIn() { w.rec.locked(func() { w.rec.Uses = append(w.rec.Uses, w.uses...) }) }

// playerAt picks one of a host's players, or with no host any. A few players are far busier than the rest.
func (w *gameWorker) playerAt(host *machine) player {
	for try := 0; host != nil && try < 100; try++ {
		p := oneOf(w.rng, w.players...)
		if node := w.crowds[2].table.Load()[slotOf(p.key(""))]; int(node)/w.cluster.perHost == host.index {
			return p
		}
	}
	return w.players[int(math.Pow(float64(len(w.players)+1), w.rng.Float64()))-1]
}

// turn makes one request. No request has a cell twice, since a library may resend only part of a pipeline.
func (w *gameWorker) turn(p player) {
	switch dice := w.rng.Intn(100); {
	case w.index < watchingWorkers && dice < 70:
		w.purchase(p)
	case dice < 55:
		w.do(w.library, byCommand, oneOf(w.rng, w.put(p, "session"), get(p, "session"), add(p, "coins"), add(p, "coins"), count(p, "arrows")))
	case dice < 75:
		w.do(w.library, byPipeline, w.put(p, "session"), add(p, "coins"), get(p, "gold"))
	case dice < 97:
		w.do(w.library, byTransaction, add(p, "arrows"), add(p, "spent"))
		w.checkTransaction()
	default:
		var actions []action
		for _, p := range shuffled(w.rng, w.players)[:batchPlayers] {
			actions = append(actions, w.put(p, "session"), add(p, "coins"))
		}
		w.do(w.library, byBatch, actions...)
	}
}

// purchase changes a player's gold under WATCH. In half of them, another library changes the gold meanwhile.
func (w *gameWorker) purchase(p player) {
	if !w.do(w.library, byWatch, get(p, "gold"), w.put(p, "seen")) {
		w.library.ask(libraryOrder{Worker: w.index, How: byUnwatch})
		return
	}
	payment := w.put(p, "gold")
	payment.use.IsWatched = true
	payment.use.Watched = w.uses[len(w.uses)-2].Val
	if w.rng.Intn(2) == 0 {
		w.do(w.rival, byCommand, w.put(p, "gold"))
	}
	w.do(w.library, byExec, payment, add(p, "arrows"), add(p, "spent"))
	w.checkTransaction()
}

// checkTransaction compares the last two uses, which are of counters that only ever rise together.
func (w *gameWorker) checkTransaction() {
	arrows, spent := w.uses[len(w.uses)-2], w.uses[len(w.uses)-1]
	if arrows.Out == done && spent.Out == done && arrows.Val != spent.Val {
		w.rec.breach("P13", "a transaction was torn", "\n        %v\n        %v", arrows, spent)
	}
}

func (w *gameWorker) put(p player, name string) action {
	id := w.ids.Add(1)
	return action{p, command{"SET", p.key(name), makeValue(json_, int32(p), id), "EX", "3600"}, Use{Cell: p.key(name), Kind: write, Val: id}}
}

func get(p player, name string) action {
	return action{p, command{"GET", p.key(name)}, Use{Cell: p.key(name), Kind: read}}
}

func add(p player, item string) action {
	return action{p, command{"HINCRBY", p.key("inventory"), item, "1"}, Use{Cell: p.key("inventory") + " " + item, Type: counter, Kind: increment}}
}

func count(p player, item string) action {
	return action{p, command{"HGET", p.key("inventory"), item}, Use{Cell: p.key("inventory") + " " + item, Type: counter, Kind: read}}
}

// do makes one request through a library, and records a use for each action. It tells whether all succeeded.
func (w *gameWorker) do(through *library, how way, actions ...action) bool {
	order := libraryOrder{Worker: w.index, How: how, Key: actions[0].command[1]}
	if through != w.library {
		order.Worker += gameWorkers
	}
	for _, it := range actions {
		order.Commands = append(order.Commands, it.command)
	}
	w.requests.Add(int64(len(actions)))
	call := now()
	answer := through.ask(order)
	span, isDone := Span{call, now()}, true
	for i, it := range actions {
		use := it.use
		use.Span, use.Library, use.How, use.Phase = span, through.name, how, w.phase
		switch {
		case answer.IsConflict && how == byWatch:
			// redis-py gives a watch up so. That says nothing of the command that it was sending.
			use.Out = unknown
		case answer.IsConflict:
			use.Out = refused
		case len(answer.Results) != len(actions):
			use.Out, use.Error = unknown, cmp.Or(answer.Error, fmt.Sprintf("%d results for %d commands", len(answer.Results), len(actions)))
		case answer.Results[i].Error != "":
			use.Out, use.Error = unknown, answer.Results[i].Error
		case use.Kind != write && answer.Results[i].Value != nil:
			use.Val = w.parse(it, *answer.Results[i].Value)
		}
		if saysNotApplied(use.Error) {
			use.Out = refused
		}
		w.uses = append(w.uses, use)
		isDone = isDone && use.Out == done
	}
	return isDone
}

// parse gives a counter's number, or the id of a value.
func (w *gameWorker) parse(of action, text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	isSound := err == nil
	if of.use.Type == register {
		value, isSound = parseValue(json_, int32(of.player), text)
	}
	if !isSound {
		w.rec.breach("P10", "a damaged value, or another key's", "%s through %s: %.60q", of.use.Cell, w.library.name, text)
	}
	return value
}
