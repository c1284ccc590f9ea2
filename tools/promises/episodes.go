package main

import (
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

type episode struct {
	name, about string
	layouts     []string
	play        func(*run)
}

var (
	withSpares  = []string{"6+2/10", "4+2/8", "6+2/10x2", "4+2/8x2"}
	noSpares    = []string{"6+2/8", "4+2/6", "6+2/8x2", "4+2/6x3"}
	inRacks     = []string{"6+2/12r4", "4+2/9r3", "4+2/8r4", "6+2/10r5", "4+2/8x2r4"}
	forReshapes = []string{"4+2/10", "6+2/10", "4+2/9x2", "6+2/12"}
	inZones     = []string{"4+2/9r3", "4+2/9r3", "4+2/12r3", "4+2/9x2r3"}
	twoPods     = []string{"4+2/36", "4+2/36r6"}
	narrowCodes = []string{"3+2/5", "2+1/3", "3+2/5", "3+2/5x2", "3+1/4", "4+3/7"}
	narrowSpare = []string{"3+2/11", "2+1/7", "3+2/9", "3+2/12", "3+2/11x2", "2+1/7", "4+3/15"}
	// With the fewest voters that a code can have, with every host a voter, and with hosts that have no vote.
	forVotes  = []string{"3+2/5", "2+1/3", "4+2/6", "6+2/8", "4+2/8x2", "6+2/12", "3+2/12", "4+3/14"}
	anyLayout = []string{"6+2/10", "4+2/6", "6+2/10x2", "6+2/8", "4+2/8", "4+2/6x3", "6+2/9", "4+2/8x2", "6+2/8x2"}
)

// The longest come first, so that a short run ends sooner.
var episodes = []episode{
	{"memory", "190 MB a node, rewritten through a pause and two deaths", []string{"6+2/10"}, (*run).memoryBound},
	{"gateway-memory", "the same, while a gateway's tickets keep the receipts at their limits", []string{"6+2/10"}, (*run).rewriteWithTickets},
	{"bulk", "25 MB a node, and faults at the sources and heirs of rebuilds, fills and moves", withSpares, (*run).interruptRepairs},
	{"bulk-lossy", "as much data, and one or two deaths while links lose packets, or are long or thin", withSpares, (*run).repairOnBadLinks},
	{"upgrade", "the rolling upgrade from the last release, with deaths in the middle", anyLayout, withInventories((*run).upgrade)},
	{"zone-returns", "a zone is lost, writes go on, and it returns amid faults, or after recorders have died or filled up", inZones, lostZone(zoneReturnsAmidFaults, zoneLosesRecorders, zoneOutlastsRecorders)},
	{"zone-second", "a zone is lost, writes go on, a second zone is destroyed, and the first returns", inZones, lostZone(secondZoneDiesFirst, secondZoneDies, zonesTakeTurns)},
	{"zone-empty", "each zone in turn is destroyed, writes go on, and it returns empty", inZones, (*run).destroyedZone},
	{"inventories", "compressed hashes and strings are edited amid faults", anyLayout, withInventories(random("destroy", "destroy", "restart", "restart", "pause", "cut", "move"))},
	{"gateway-hot", "hot keys and pipelines through a gateway, beside clients at the nodes, amid faults", withSpares, besideGateway(withTurns(random("destroy", "restart", "restart", "pause", "cut", "move")))},
	{"gateway-far", "the same, while replies take longer to reach the gateway than a write takes", withSpares, besideGateway((*run).farGateway)},
	{"gateway-links", "the same with subscribers, while replies to the gateway are late or lost", withSpares, besideGateway(withChannels(withTurns((*run).gatewayLinks)))},
	{"gateway-messages", "publishers and subscribers at a gateway too", withSpares, besideGateway(withChannels(random("move", "destroy", "restart", "pause", "cut")))},
	{"gateway-flush", "FLUSHALL through a gateway while lanes move and nodes come and go", withSpares, besideGateway(flushes((*run).flushAtGateway))},
	{"fronts", "crowds read hot keys, whose owners and fronts fail", withSpares, withFans(random("destroy", "restart", "restart", "pause", "pause", "cut", "cut", "split", "move", "control"))},
	{"fronts-late", "the same while packets between hosts are late, and those of the crowds are lost", withSpares, withFans(amid(delayFronts, amid(cutFans, random("cut", "pause", "restart"))))},
	{"fronts-reshape", "the same while the code and the number of stripes change", forReshapes, withFans(reshapes("destroy", "restart", "pause", "cut"))},
	{"fronts-deposed", "the same while hosts are replaced though they still run, and the crowds still reach them", anyLayout, withFans((*run).falseDeath)},
	{"fronts-restart", "the same while every process is killed and restarted", anyLayout, withFans((*run).allRestart)},
	{"fronts-set-back", "the same while etcd is set back and the network is split", anyLayout, withFans((*run).setBack)},
	{"gateway-fronts", "the same beside a gateway and blocked pops", withSpares, besideGateway(withQueues(withFans(random("destroy", "restart", "pause", "cut", "move"))))},
	{"game-fronts", "stock clients in joins and drains, while their busiest slots get fronts and lose them", withSpares, withGame(atDefaults, withFans((*run).gameMoves))},
	{"game-fronts-mix", "as game-mix, while the same happens", withSpares, withGame(asInGuide, withFans((*run).gameMix))},
	{"game-fronts-stops", "as game-restarts, while the same happens", withSpares, withGame(atDefaults, withFans((*run).gameRestarts))},
	{"journals", "no spare host: hosts fail just after long scripts have been answered", noSpares, (*run).strandJournals},
	{"eviction", "full nodes evict a cache, and no other key, amid faults", []string{"4+2/8", "6+2/10"}, withEviction(random("destroy", "destroy", "restart", "pause", "cut", "move"))},
	{"petitions", "hosts restart, some on old directories, while all controllers or all of etcd are out", anyLayout, sometimesContested((*run).restartUncontrolled)},
	{"overload-turns", "as overload, beside pipelines that read and write one key by turns", anyLayout, withTurns((*run).overload)},
	{"full", "nodes with --memory are filled until they refuse, and then fail", []string{"4+2/8", "6+2/10", "4+2/9r3"}, random("destroy", "destroy", "restart", "pause", "cut")},
	{"full-stops", "full nodes are stopped by SIGTERM, while m others die", []string{"4+2/8", "6+2/10"}, (*run).handoverDeaths},
	{"game-mix", "stock clients across joins, drains, restarts and m deaths", withSpares, withGame(asInGuide, (*run).gameMix)},
	{"game-gateway", "as game-mix, with the stock clients at a gateway", withSpares, withGateway((*run).gameMix)},
	{"game-gateway-faults", "stock clients at a gateway that is restarted, killed and paused", withSpares, withGateway((*run).gatewayFaults)},
	{"game-moves", "stock clients across joins, drains and their cancels", withSpares, withGame(atDefaults, (*run).gameMoves)},
	{"game-restarts", "stock clients across rolling restarts by SIGTERM", anyLayout, withGame(atDefaults, (*run).gameRestarts)},
	{"game-replacements", "stock clients across a rolling update with empty directories, and no death", anyLayout, withGame(atDefaults, func(r *run) { r.replaceHosts() })},
	{"game-update", "stock clients across a rolling update with empty directories that waits for /readyz, and then m deaths", anyLayout, withGame(asInGuide, (*run).rollingUpdate)},
	{"game-deaths", "stock clients while up to m hosts die and come back empty, with no spare host", noSpares, withGame(asInGuide, (*run).gameDeaths)},
	{"game-stops", "stock clients while two or three hosts are stopped by SIGTERM together", anyLayout, withGame(atDefaults, (*run).overlappingStops)},
	{"game-hiccups", "stock clients while one host after another stops for 80 to 450 ms", []string{"6+2/10x2", "4+2/8x2"}, withGame(atDefaults, (*run).hiccups)},
	{"reshape", "the code and the number of stripes change, amid faults", forReshapes, reshapes("destroy", "destroy", "restart", "restart", "pause", "cut", "control", "store")},
	{"reshape-queues", "the same under blocked pops and subscribers", forReshapes, withQueues(withChannels(reshapes("destroy", "restart", "pause")))},
	{"game-reshape", "stock clients while the code and the number of stripes change, with no fault", forReshapes, withGame(atDefaults, reshapes("codec"))},
	{"game-crossed", "stock clients across rolling restarts, while the code and the number of stripes change", forReshapes, withGame(atDefaults, amidReshapes((*run).gameRestarts))},
	{"game-headless", "stock clients and blocked pops while hosts are stopped by SIGTERM, and all controllers keep dropping out", anyLayout, withQueues(withGame(atDefaults, amid(controlOutages(0.1, 0.5), (*run).overlappingStops)))},
	{"game-noise", "stock clients while hosts keep stopping or lose packets, and m others die", []string{"6+2/10x2", "4+2/8x2", "4+2/8"}, withGame(asInGuide, (*run).noise)},
	{"game-probation", "stock clients while a host is starved or loses packets for seconds, and m others die", []string{"6+2/10x2", "4+2/8x2"}, withGame(asInGuide, (*run).probation)},
	{"game-refit", "as game-update, while the code and the number of stripes change", forReshapes, withGame(asInGuide, amidReshapes((*run).rollingUpdate))},
	{"reshape-alone", "the code and the stripes change while hosts fail, and all controllers keep dropping out for seconds", forReshapes, amidReshapes(amid(controlOutages(1.3, 2, 4), random("destroy", "restart", "pause", "codec")))},
	{"reshape-votes", "as voter-split, while the code and the number of stripes change", forReshapes, amidReshapes(contested((*run).splitVoters))},
	{"queues", "blocked pops of lists, sorted sets and streams, through moves and faults", anyLayout, withQueues(random("move", "move", "destroy", "restart", "restart", "pause", "cut"))},
	{"messages", "publishers and subscribers at every node, through moves and faults", anyLayout, withChannels(random("move", "destroy", "restart", "pause", "cut", "split"))},
	{"move-in", "a live import from Valkey, its cut-over and the way back, with faults and killed commands", withSpares, (*run).moveIn},
	{"large", "strings of up to 8 MiB and sorted sets of 30,000 members are rewritten, amid kills and moves", anyLayout, withLargeValues(random("restart", "restart", "restart", "destroy", "pause", "move"))},
	{"reshape-large", "the same while the code and the number of stripes change", forReshapes, withLargeValues(reshapes("destroy", "restart", "pause"))},
	{"overload", "a node gets more than it can serve, while hosts fail", anyLayout, (*run).overload},
	{"stop-deaths", "m hosts die while another hands its lanes over, which may be killed in mid-stop", anyLayout, (*run).handoverDeaths},
	{"noise", "hosts stop for 40 to 300 ms again and again, one loses packets, and m others die", []string{"6+2/10x2", "4+2/8x2", "4+2/8"}, (*run).noise},
	{"probation", "a host is starved or loses packets for seconds, and m others die", []string{"6+2/10x2", "4+2/8x2"}, (*run).probation},
	{"lost-rack", "with `lost-rack rebuild`, a rack is away for 22 s, and m hosts of the crowded racks die", []string{"4+2/9r3", "4+2/12r3"}, (*run).crowdedRacks},
	{"voters", "amid votes, up to m voters die or come back empty or on old copies, and any number are away", forVotes, contested((*run).hitVoters)},
	{"voter-rack", "the rack with the most votes is lost, or m such hosts, and the map must still change", append([]string{"4+2/12r3", "3+2/9r3", "6+2/16r4", "3+2/5", "6+2/12"}, inRacks...), sometimesContested((*run).loseVoterRack)},
	{"voter-split", "a bare majority votes, and then etcd and up to m of that majority forget it and join the minority", forVotes, contested((*run).splitVoters)},
	{"voter-restart", "most voters are restarted while controllers are out, and the map must still change", forVotes, sometimesContested((*run).restartVoters)},
	{"mid-vote", "each controller in turn is killed in mid-vote, while hosts die", forVotes, contested((*run).killProposers)},
	{"long-pause", "no spare host: a pause of 15 s, then m deaths", noSpares, (*run).longPause},
	{"two-deaths", "no spare host: m hosts die at once, or nearly, and stay dead", noSpares, (*run).twoDeaths},
	{"one-death", "no spare host: one host dies, and stays dead for 25 s", noSpares, (*run).oneDeath},
	{"mix", "every kind of fault, overlapping", anyLayout, random("destroy", "restart", "pause", "cut", "split", "clients", "loss", "old disk", "control", "store", "move", "thin", "codec", "reject", "delay", "tmpfs", "flip", "clock", "late")},
	{"pods", "two pods, with faults of hosts and racks, and a restart of every host", twoPods, (*run).pods},
	{"racks", "whole racks pause, restart, are cut off or die, beside other faults", inRacks, random("rack", "rack", "rack", "destroy", "pause", "restart")},
	{"reject", "hosts are behind a firewall that rejects, while m others die", anyLayout, (*run).rejected},
	{"distant", "long round trips everywhere, a stop of all links, and faults", withSpares, (*run).distant},
	{"tmpfs", "the hosts' tmpfs is full, and they die or are restarted", anyLayout, (*run).fullTmpfs},
	{"flips", "bits flip in lanes, beside other faults", anyLayout, (*run).flips},
	{"clocks", "the time of day of hosts and controllers steps, beside other faults", anyLayout, (*run).wrongClocks},
	{"late", "writes that timed out are delivered after later ones", withSpares, (*run).late},
	{"hung-up", "the same while no lane moves, from clients that have hung up", anyLayout, (*run).hungUp},
	{"until", "restore --until, with faults and wrong clocks before and after that moment", anyLayout, (*run).until},
	{"again", "a restore is interrupted, and run again after deaths, a loss, or new writes", withSpares, (*run).restoreAgain},
	{"restore-fork", "etcd is set back into a restore while the hosts are split, and the restore is run again", []string{"4+2/8", "6+2/10", "6+2/10x2"}, sometimesContested((*run).restoreAcrossFork)},
	{"old-files", "old files are put back under nodes that are only paused, beside deaths and restarts", anyLayout, oldFiles("all files", "lane files", "lane files", byRenaming)},
	{"old-directory", "the same, but a copy always takes the place of the whole directory", anyLayout, oldFiles(byRenaming)},
	{"old-pages", "as old-files, with pages and checksums alone", anyLayout, oldFiles("pages and checksums")},
	{"empty-backup", "one host's backup directory is swapped for an empty one", anyLayout, swapBackup(false)},
	{"copied-backup", "one host's backup directory is swapped for a copy of itself", anyLayout, swapBackup(true)},
	{"narrow", "a narrow code with no spare host: any number of hosts are away, and up to m die", narrowCodes, (*run).narrow},
	{"uneven-reject", "a narrow code: the lesser side of a rejecting firewall acts, etcd is set back, and the greater side acts", narrowSpare, sometimesContested(uneven(true))},
	{"uneven-drop", "the same, but the packets between the sides are dropped", narrowSpare, sometimesContested(uneven(false))},
	{"relisted", "as uneven-reject, for so long that a side may drop running nodes from its map", []string{"3+2/12", "3+2/11", "2+1/8", "4+2/14"}, sometimesContested((*run).relisted)},
	{"held-back", "m+1 hosts are down, and one comes back with layers to take in and a full tmpfs", withSpares, (*run).heldBack},
	{"dwindle", "a narrow code: m holders die again and again, until no host is spare and then once more", append(slices.Clone(narrowSpare), "3+2/7", "3+2/9"), (*run).dwindle},
	{"dwindle-fast", "the same with power cuts, each as soon as the cluster is protected, until no host is spare", []string{"3+2/11", "3+2/13", "2+1/7"}, (*run).dwindleFast},
	{"most-down", "a narrow code: more than half of the hosts are killed, and all but up to m are restarted", append(slices.Clone(narrowSpare), "3+2/7", "3+2/9"), (*run).mostDown},
	{"loss-pause", "as beyond, but a sound host is paused while the loss is accepted or restored", anyLayout, (*run).beyond},
	{"set-back", "etcd is set back or emptied while the network is split and hosts fail", append(slices.Clone(anyLayout), "3+2/7"), sometimesContested((*run).setBack)},
	{"fork", "etcd is set back to before some lanes moved, while the hosts are split in halves and m die", []string{"4+2/8", "6+2/10"}, sometimesContested((*run).fork)},
	{"flush", "FLUSHALL while lanes move and nodes come and go", withSpares, flushes(func(r *run, rng *rand.Rand) { r.load.flushAll(oneOf(rng, 0, 0.02, 0.1)) })},
	{"flush-cluster", "the same with `stripewell flush`", withSpares, flushes((*run).flushCluster)},
	{"halt", "m+1 hosts are down on their directories, and every node that answers gets SCAN and FLUSHALL", anyLayout, (*run).halt},
	{"heirs", "hosts go away one after another amid slow rebuilds, and m others die before or as they return", anyLayout, (*run).heirs},
	{"false-death", "up to m hosts are replaced while they still run, and clients still reach them", anyLayout, (*run).falseDeath},
	{"cuts", "full, one-way and partial cuts, splits and packet loss, with deaths", anyLayout, random("cut", "cut", "cut", "split", "clients", "loss", "destroy")},
	{"pauses", "pauses of 0.3 to 15 s, with deaths", anyLayout, random("pause", "pause", "pause", "destroy")},
	{"crashes", "kills with and without the state directory", anyLayout, random("restart", "restart", "destroy")},
	{"disks", "returns on old and empty directories, while others are away", anyLayout, random("old disk", "old disk", "destroy", "pause", "restart")},
	{"control", "controllers and etcd are killed, paused and cut off, while hosts fail", anyLayout, random("control", "control", "destroy", "pause", "cut", "restart")},
	{"moves", "drains and joins, with faults", withSpares, random("move", "move", "destroy", "pause", "restart", "cut")},
	{"bounces", "one drain after another is called off, amid faults", withSpares, amid(bounceLanes, random("pause", "pause", "delay", "cut", "restart", "destroy"))},
	{"congestion", "thin links at every host, and deaths meanwhile", anyLayout, (*run).congestion},
	{"all-restart", "every process is killed, and m machines lose their directories or get old ones", anyLayout, (*run).allRestart},
	{"beyond", "more than m machines are destroyed, and the loss is accepted or restored", anyLayout, (*run).beyond},
	{"power-cut", "every machine is destroyed under load, and the backup is restored", anyLayout, (*run).powerCut},
	{"join-drain", "a join and a drain, and then m deaths beside the drained host", withSpares, (*run).joinAndDrain},
	{"no-control", "all controllers, and then all of etcd, are down", anyLayout, (*run).noControl},
}

// How long an episode goes on starting rounds of faults.
const faultTime = 30 * second

func play(rec *Record, e episode, binary, logs string) {
	rng, l := rand.New(rand.NewSource(rec.Seed)), parseLayout(rec.Layout)
	isFull, isMeasured := strings.HasPrefix(e.name, "full"), strings.HasSuffix(e.name, "memory")
	o := options{repairRate: oneOf(rng, GiB, GiB, MiB, 256*KiB), compress: oneOf(rng, "fast", "fast", "tight"), secret: rng.Intn(2) == 0,
		confirmReads: rng.Intn(8) == 0, backup: !isMeasured && !isFull, noDirs: rng.Intn(4) == 0 && slices.Contains([]string{"pauses", "cuts", "two-deaths", "long-pause"}, e.name)}
	keys, pause, depth := 20_000, 16*time.Millisecond, 24
	if isMeasured {
		keys, pause, depth, o.repairRate = 1_750_000, 150*time.Millisecond, 160, GiB
		rec.tested("P6")
	}
	isCache := e.name == "eviction"
	if isFull {
		keys = 60_000 * l.hosts
	}
	if isFull || isCache {
		o.memoryMiB, o.repairRate, o.backup = 128, GiB, false
		rec.NodeLimit = int64(o.memoryMiB) << 20
		rec.tested("P23")
	}
	if strings.HasPrefix(e.name, "bulk") {
		keys, o.repairRate, o.backup = 23_000*l.hosts, oneOf(rng, 2*MiB, 8*MiB, GiB), false
	}
	if e.name == "upgrade" {
		// Only with few stripes is a lane large enough for a dictionary.
		o.upgradeTo, binary, o.stripes = binary, *released, oneOf(rng, 0, 24, 24)
	}
	if e.name == "fork" {
		o.repairRate = GiB
	}
	if strings.HasPrefix(e.name, "game-") {
		// The libraries take most of the processor time that the check's own clients have in other episodes.
		pause, o.repairRate = 80*time.Millisecond, oneOf(rng, GiB, 8*MiB)
	}
	if e.name == "game-update" {
		o.repairRate = MiB
	}
	o.clocks = e.name == "clocks" || e.name == "until" || e.name == "mix" && runtime.GOARCH == "amd64" && rng.Intn(2) == 0
	o.hasFronts = strings.Contains(e.name, "fronts")
	o.ownMounts = strings.HasSuffix(e.name, "-backup")
	if e.name == "reject" {
		o.noDirs = rng.Intn(2) == 0
	}
	if e.name == "heirs" || e.name == "reject" || e.name == "late" {
		o.repairRate = oneOf(rng, 64*KiB, 256*KiB)
	}
	rec.Hosts, rec.K, rec.M, rec.Racks, rec.Options = l.hosts, l.k, l.m, l.racks, fmt.Sprintf("%+v", o)
	r := &run{cluster: newCluster(rec, l, o, binary, logs), options: o, rng: rng, dead: map[*machine]func(){}, silentFrom: map[*machine]int64{}}
	isMove := e.name == "move-in"
	if isMove {
		r.startSource()
	}
	if e.name == "gateway-far" {
		rec.Nodes = append(rec.Nodes, r.hosts[len(r.hosts)-1].ip+":6380")
	} else if strings.HasPrefix(e.name, "gateway-") {
		rec.Nodes = append(rec.Nodes, openGatewayAddress)
	}
	hasInventories := e.name == "inventories" || e.name == "upgrade"
	r.load = newLoad(r.cluster, keys, strings.Contains(e.name, "flush") || e.name == "halt", keys > 20_000, hasInventories)
	if strings.HasSuffix(e.name, "large") {
		r.load.addLargeKeys()
	}
	if e.name == "journals" {
		r.load.addRolls()
	}
	if o.hasFronts {
		r.load.addStages()
	}
	if isFull {
		left, _ := r.load.fill(shuffled(rng, r.load.keys), 1)
		must(len(left) > 0, "the nodes did not become full")
	} else if !isMove {
		left, err := r.load.fill(r.load.keys, 30*second)
		must(len(left) == 0, "%d keys could not be loaded: %s", len(left), err)
	}
	if isCache {
		r.load.addPages()
	}
	r.setRepairRate(o.repairRate)
	if !isMove {
		r.load.start(pause, depth)
		rec.tested("P3")
	}
	go r.watchStarvation()
	go r.watch(int64(keys+1500) * (meanValueBytes + 11))
	sleep(2)
	rec.tested("P1", "P2", "P4", "P10", "P13", "P14", "P29")
	e.play(r)
	if !r.load.stopped.Load() {
		isSafe := r.settle(false)
		sleep(1)
		r.load.stop()
		r.load.readBack(r.load.keys, final, "P1")
		if isSafe && !isFull {
			r.load.writeEverywhere()
		}
		if isSafe && o.backup && rng.Intn(3) == 0 {
			if out, ok := r.operate(90*time.Second, "backup"); ok {
				r.loseAllAndRestore()
			} else {
				rec.breach("P30", "`stripewell backup` failed in a protected cluster", "%.400s", out)
			}
		}
	}
	r.load.closed.Store(true)
	r.judgeLogs()
	each(r.machines(), (*machine).kill)
	rec.Requests = r.load.requests.Load()
}

func random(kinds ...string) func(*run) {
	return func(r *run) {
		for end := now() + faultTime; now() < end && !r.isStuck; {
			if r.round(kinds, 1+r.rng.Intn(4)); r.rng.Intn(3) > 0 {
				r.settle(r.rng.Intn(2) == 0)
			}
			if r.rng.Intn(2) == 0 {
				each(r.deadHosts(), r.revive)
			}
		}
	}
}

// round plays faults that overlap, each on hosts of its own. Any number of hosts may be away, but
// no more are destroyed than the count allows.
func (r *run) round(kinds []string, count int) {
	hosts, budget, taken := shuffled(r.rng, r.liveHosts()), r.m-r.losses, map[string]bool{}
	if r.pickTarget != nil {
		at := max(0, slices.Index(hosts, r.pickTarget()))
		hosts[0], hosts[at] = hosts[at], hosts[0]
	}
	spread := oneOf(r.rng, 0.01, 0.3, 1, 3)
	var bodies []func()
	for tries := 0; len(bodies) < count && len(hosts) > 3 && tries < 30; tries++ {
		kind, host, rng := oneOf(r.rng, kinds...), hosts[0], rand.New(rand.NewSource(r.rng.Int63()))
		length, body := oneOf(rng, 0.3, 0.3, 0.7, 0.7, 1.5, 1.5, 2.5, 5, 5, 15), func() {}
		if group := strings.Replace(kind, "store", "control", 1); group == "control" || group == "move" {
			if taken[group] {
				continue
			}
			taken[group] = true
		}
		switch kind {
		case "rack":
			how := oneOf(rng, "destroy", "destroy", "pause", "restart", "reject", "cut off", "cut from the next rack")
			isElsewhere := func(other *machine) bool { return r.rackOf(other.index) != r.rackOf(host.index) }
			rack := slices.DeleteFunc(slices.Clone(hosts), isElsewhere)
			if how == "destroy" && budget < r.m {
				continue
			} else if how == "destroy" {
				budget = 0
			}
			hosts = append([]*machine{host}, slices.DeleteFunc(hosts, func(other *machine) bool { return !isElsewhere(other) })...)
			body = func() { r.hitRack(rack, how, rng, max(length, 1.5)) }
		case "reject":
			body = func() { r.firewall([]*machine{host}, rng, max(length, 1)) }
		case "delay":
			body = func() { r.lengthenRoundTrips(host, oneOf(rng, 0.03, 0.1, 0.3), 6) }
		case "tmpfs":
			body = func() {
				defer r.squeeze(host, oneOf[int64](rng, 0, 64<<10))()
				if sleep(2); rng.Intn(2) == 0 {
					r.restart(host, syscall.SIGKILL, 0.2)
				}
				sleep(1)
			}
		case "flip":
			if budget <= 0 {
				continue
			}
			budget--
			body = func() { r.flipBits(host, rng) }
		case "clock":
			if !r.options.clocks {
				continue
			}
			ahead, how := drawSkew(rng), oneOf(rng, "", "pause", "restart")
			switch dice := rng.Intn(5); {
			case dice == 0 && !taken["control"]:
				taken["control"], body = true, func() { r.skewClock(oneOf(rng, r.controllers...), ahead, how) }
			case dice == 1:
				body = func() { each(r.liveHosts(), func(host *machine) { r.skewClock(host, ahead, "") }) }
			default:
				body = func() { r.skewClock(host, ahead, how) }
			}
		case "late":
			body = func() { r.deliverLate(host, oneOf(rng, "freeze", "listen queue")) }
		case "destroy", "old disk":
			if budget <= 0 {
				continue
			}
			budget--
			if body = func() { r.returnOnOldDisk(host, rng, oneOf(rng, 0.05, 0.5, 3)) }; kind == "destroy" {
				body = func() {
					if r.destroy(host, rng.Intn(2) == 0, true); rng.Intn(2) == 0 {
						sleep(oneOf(rng, 0, 0.1, 1, 4))
						r.revive(host)
					}
				}
			}
		case "restart":
			if body = func() { r.hitOneNode(host, rng) }; r.perHost == 1 || rng.Intn(2) == 0 {
				body = func() {
					for range oneOf(rng, 1, 1, 1, 3) {
						r.restart(host, oneOf(rng, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM), oneOf(rng, 0, 0, 0.2, 0.6, 3))
						sleep(oneOf(rng, 0.1, 0.3, 1))
					}
				}
			}
		case "pause":
			body = func() {
				for r.pause(host, length); length < 2 && rng.Intn(2) == 0; r.pause(host, length) {
					sleep(oneOf(rng, 0.02, 0.1, 0.5))
				}
			}
		case "cut":
			body = func() { r.cut(host, rng, max(length, 1)) }
		case "split":
			side := hosts[:1+rng.Intn(3)]
			hosts = hosts[len(side)-1:]
			body = func() { r.split(side, rng, max(length, 1.5)) }
		case "clients":
			body = func() { r.cutClients(rng, min(length, 5)) }
		case "loss":
			if body = func() { r.losePackets(nil, oneOf(rng, 1, 3, 8), 5) }; rng.Intn(2) == 0 {
				body = func() { r.losePackets([]*machine{host}, oneOf(rng, 5, 20, 50), 5) }
			}
		case "thin":
			body = func() { r.congest([]*machine{host}, oneOf(rng, "1mbit", "4mbit"), 6) }
		case "control":
			body = func() {
				for range 1 + rng.Intn(2) {
					if size := 1 + rng.Intn(3); rng.Intn(2) == 0 {
						r.hitControl(shuffled(rng, r.controllers)[:size], oneOf(rng, "kill", "pause", "cut off", "cut from etcd", "cut from half the hosts"), min(length, 6))
					} else {
						r.hitControl(shuffled(rng, r.etcds)[:size], oneOf(rng, "kill", "pause", "cut off"), min(length, 6))
					}
				}
			}
		case "store":
			if r.snapshotStore() {
				body = func() {
					sleep(2 * rng.Float64())
					r.setStoreBack(rng.Intn(4) == 0, shuffled(rng, r.controllers)[:rng.Intn(4)])
				}
			}
		case "move":
			if body = r.join; rng.Intn(3) > 0 && len(r.liveHosts()) > r.k+r.m {
				body = func() {
					if r.drain(host, 12*time.Second) {
						r.destroy(host, rng.Intn(2) == 0, false)
					}
				}
			}
		case "codec":
			body = func() {
				codec := oneOf(rng, "fast", "tight", "none")
				defer r.begin(harmless, "set compress "+codec)()
				r.operate(5*time.Second, "set", "compress", codec)
			}
		}
		delay := spread * rng.Float64()
		hosts, bodies = hosts[1:], append(bodies, func() { sleep(delay); body() })
	}
	together(bodies...)
}

// destroySome destroys hosts at once, or with a gap between them.
func (r *run) destroySome(hosts []*machine, gap float64) {
	var bodies []func()
	for i, host := range hosts {
		isPowerOff := r.rng.Intn(2) == 0
		bodies = append(bodies, func() { sleep(gap * float64(i)); r.destroy(host, isPowerOff, true) })
	}
	together(bodies...)
}

func (r *run) someHosts(count int) []*machine { return shuffled(r.rng, r.liveHosts())[:count] }

// keepAway takes a host away in one of the ways that leave its memory intact.
func (r *run) keepAway(host *machine, how string, length float64) {
	switch {
	case how == "restart" && !r.options.noDirs:
		r.restart(host, syscall.SIGKILL, length)
	case how == "cut":
		defer r.begin(away, "cut from all but stubborn clients", host)()
		r.rec.tested("P9")
		defer r.drop([]string{host.ip}, r.others(host.ip, clientIP(1)), 100, true)()
		sleep(length)
	default:
		r.pause(host, length)
	}
}

func (r *run) falseDeath() {
	for end, how := now()+faultTime, 0; now() < end && !r.isStuck; r.settle(false) {
		length := oneOf(r.rng, 3.0, 5)
		each(r.someHosts(1+r.rng.Intn(r.m)), func(host *machine) { r.keepAway(host, []string{"cut", "pause", "cut"}[how%3], length) })
		how++
		sleep(1.5)
	}
}

func (r *run) heirs() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		hosts, count := r.someHosts(r.layout.hosts), 1+r.rng.Intn(3)
		back := 1.2*float64(count) + 0.5
		var bodies []func()
		for i, host := range hosts[:count] {
			how, from := oneOf(r.rng, "pause", "restart", "cut"), 1.2*float64(i)
			length := back - from + oneOf(r.rng, 0, 0.05, 0.2, 1)
			bodies = append(bodies, func() { sleep(from); r.keepAway(host, how, length) })
		}
		// The next is away, or dies, while the others take their lanes back.
		for _, host := range hosts[count:][:r.m] {
			at, how := back+oneOf(r.rng, -1, -0.1, 0.1, 0.2, 0.4, 1), oneOf(r.rng, "power off", "wipe", "wipe", "restart", "pause")
			bodies = append(bodies, func() {
				if sleep(at); how == "restart" || how == "pause" {
					r.keepAway(host, how, 1)
				} else {
					r.destroy(host, how == "power off", true)
				}
			})
		}
		together(bodies...)
		sleep(1)
	}
}

func (r *run) oneDeath() {
	sleep(3)
	r.destroySome(r.someHosts(1), 0)
	sleep(25)
}

func (r *run) twoDeaths() {
	for _, gap := range []float64{0, oneOf(r.rng, 0.1, 0.4, 1)} {
		r.destroySome(r.someHosts(r.m), gap)
		if sleep(13); !r.settle(false) {
			return
		}
		sleep(1)
	}
}

func (r *run) longPause() {
	hosts := r.someHosts(r.m + 1)
	together(func() { r.pause(hosts[0], 15) }, func() { sleep(13); r.destroySome(hosts[1:], 0) })
	sleep(2)
}

func (r *run) narrow() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		hosts, deaths := r.someHosts(r.layout.hosts), r.rng.Intn(r.m+1)
		at, gap := oneOf(r.rng, 0, 0.5, 2), oneOf(r.rng, 0, 0.2, 1)
		var bodies []func()
		for _, host := range hosts[deaths:][:1+r.rng.Intn(min(r.m+1, len(hosts)-deaths))] {
			how, from, length := oneOf(r.rng, "pause", "restart", "cut"), 2*r.rng.Float64(), oneOf(r.rng, 0.7, 3, 3, 12)
			bodies = append(bodies, func() { sleep(from); r.keepAway(host, how, length) })
		}
		together(append(bodies, func() { sleep(at); r.destroySome(hosts[:deaths], gap) })...)
		sleep(oneOf(r.rng, 0, 1, 9.0))
	}
}

// setBack lets the map change after a snapshot, and restores that while a controller is with a part of the hosts.
func (r *run) setBack() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		must(r.snapshotStore(), "etcd gave no snapshot")
		hosts, rng := r.someHosts(r.layout.hosts), rand.New(rand.NewSource(r.rng.Int63()))
		lesser, doomed := hosts[:1+rng.Intn(len(hosts)/2)], hosts[len(hosts)-rng.Intn(r.m+1):]
		side := append(ips(lesser...), clientIP(1))
		// The greater side has the controllers first. After the restore, the lesser has one, and the store.
		endSplit, mend := r.begin(away, "split off", lesser...), r.drop(side, r.others(side...), 100, true)
		r.rec.tested("P9")
		together(func() { sleep(1.5 + rng.Float64()) }, func() { r.destroySome(doomed[:len(doomed)/2], 0) })
		if rng.Intn(3) > 0 {
			side = append(slices.Concat(side, ips(r.etcds...)), r.controllers[0].ip)
			endControl, mendLater, mendFirst := r.begin(noControl, "control0 and etcd go over to the lesser side"), r.drop(side, r.others(side...), 100, true), mend
			mendFirst()
			mend = func() { mendLater(); endControl() }
		}
		r.setStoreBack(rng.Intn(5) == 0, r.controllers[:oneOf(rng, 0, 1, 1, 3, 3)])
		sleep(oneOf(rng, 0.1, 1, 3))
		together(func() { sleep(0.3); mend(); endSplit() }, func() { r.destroySome(doomed[len(doomed)/2:], 0.6) })
	}
}

// fork is the narrowest history of setBack: the hosts are split just as some moves switch.
func (r *run) fork() {
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		r.destroySome(r.someHosts(r.m), 0)
		if !r.settle(true) {
			return
		}
		each(r.deadHosts(), r.revive)
		sleep(0.1 + 0.4*r.rng.Float64())
		must(r.snapshotStore(), "etcd gave no snapshot")
		hosts := r.someHosts(r.layout.hosts)
		half, doomed := hosts[:len(hosts)/2], hosts[len(hosts)-r.m:]
		side := append(ips(half...), clientIP(1))
		endSplit, mendFirst := r.begin(away, "split off", half...), r.drop(side, r.others(side...), 100, true)
		r.destroySome(doomed[:1], 0)
		sleep(2)
		side = append(slices.Concat(side, ips(r.etcds...)), r.controllers[0].ip)
		endControl, mend := r.begin(noControl, "control0 and etcd go over to the half that was split off"), r.drop(side, r.others(side...), 100, true)
		mendFirst()
		r.setStoreBack(false, r.controllers[:1])
		sleep(0.1)
		r.destroySome(doomed[1:], 0)
		sleep(0.3)
		together(mend, endSplit, endControl)
	}
}

func flushes(flush func(*run, *rand.Rand)) func(*run) {
	return func(r *run) { r.flushAmidMoves(flush) }
}

func (r *run) flushAmidMoves(flush func(*run, *rand.Rand)) {
	isOver, rng := make(chan bool), rand.New(rand.NewSource(r.rng.Int63()))
	together(func() {
		defer close(isOver)
		moves := random("move", "move", "move", "pause", "restart", "destroy")
		oneOf(r.rng, moves, moves, (*run).heirs)(r)
	}, func() {
		for {
			select {
			case <-isOver:
				return
			case <-time.After(time.Duration(oneOf(rng, 10, 10, 100, 1500)) * time.Millisecond):
				// Filled again, so that every lane has something to empty, and takes time to move.
				keys := r.load.keys[len(r.load.keys)-oneOf(rng, 400, 1000, 3000):]
				r.load.fill(keys, 1)
				flush(r, rng)
				r.load.sweep(keys, live, 1, (*client).readAll)
			}
		}
	})
}

func (r *run) halt() {
	hosts := r.someHosts(r.m + 1)
	together(func() { each(hosts, func(host *machine) { r.restart(host, syscall.SIGKILL, 8) }) }, func() {
		sleep(3)
		r.load.scanEveryNode()
		r.load.flushAll(0)
	})
	sleep(2)
}

func (r *run) congestion() {
	for range 2 {
		hosts, rate := r.someHosts(oneOf(r.rng, 3, r.layout.hosts, r.layout.hosts)), oneOf(r.rng, "1mbit", "2mbit", "5mbit")
		together(func() { r.congest(hosts, rate, 14) }, func() { sleep(5); r.destroySome(r.someHosts(r.rng.Intn(r.m+1)), 1) })
		if !r.settle(false) {
			return
		}
	}
}

func (r *run) allRestart() {
	r.rec.tested("P25")
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(r.rng.Intn(2) == 0) {
		each(r.deadHosts(), r.revive)
		sleep(oneOf(r.rng, 0.2, 2))
		hosts, lost := r.someHosts(len(r.liveHosts())), oneOf(r.rng, 0, 1, r.m, r.m)
		bodies := []func(){func() { r.destroySome(hosts[:lost], 0) }}
		before, stagger := oneOf(r.rng, 0, 0, 1.0), oneOf(r.rng, 0, 0.5, 3)
		// Or they come back on old disks, sooner than the nodes that know better.
		if seed := r.rng.Int63(); r.rng.Intn(2) == 0 {
			before, bodies[0] = oneOf(r.rng, 1.5, 2), func() {
				each(hosts[:lost], func(host *machine) { r.returnOnOldDisk(host, rand.New(rand.NewSource(seed)), 1.7) })
			}
		}
		for _, host := range hosts[lost:] {
			delay, length := before+stagger*r.rng.Float64()/3, 0.5+stagger*r.rng.Float64()
			bodies = append(bodies, func() { sleep(delay); r.restart(host, syscall.SIGKILL, length) })
		}
		if r.rng.Intn(2) == 0 {
			bodies = append(bodies, func() { r.hitControl(slices.Concat(r.controllers, r.etcds), "kill", 1.5) })
		}
		together(bodies...)
	}
}

// pods ends with a restart, after which each host must be with the same others as before. If not, its lanes move.
func (r *run) pods() {
	random("rack", "destroy", "destroy", "pause", "restart", "cut")(r)
	if !r.settle(false) {
		return
	}
	podOf := func() map[string]int {
		pods := map[string]int{}
		for _, node := range r.status().Nodes {
			if node.Living {
				pods[node.Host] = node.Pod
			}
		}
		return pods
	}
	before := podOf()
	r.restartEveryHost()
	if sleep(3); !r.settle(false) {
		return
	}
	r.rec.tested("P24")
	after := podOf()
	for one := range before {
		for other := range before {
			_, hasOne := after[one]
			_, hasOther := after[other]
			if hasOne && hasOther && (before[one] == before[other]) != (after[one] == after[other]) {
				r.rec.breach("P24", "a restart regrouped the pods", "%v became %v", before, after)
				return
			}
		}
	}
}

// operatorsWord is what only an operator can know of the loss of so many hosts. Keys may be unverified only if
// those are most hosts, and at least k. No episode with a loss sets the store back, so the keys that survive are
// current, and they are held to that.
func (r *run) operatorsWord(lostHosts int) []string {
	words := []string{"--silent-nodes-are-stopped"}
	if 2*lostHosts > r.layout.hosts && lostHosts >= r.k {
		words = append(words, "--unverified-keys", "keep")
	}
	return words
}

func (r *run) beyond() {
	r.round([]string{"pause", "restart", "cut"}, r.rng.Intn(3))
	r.rec.BeyondAt = now()
	r.rec.tested("P5")
	lostHosts := r.m + oneOf(r.rng, 1, 1, 2)
	r.destroySome(r.someHosts(lostHosts), oneOf(r.rng, 0, 0, 0.2))
	sleep(3)
	r.round([]string{"pause", "restart", "cut"}, r.rng.Intn(3))
	survivors := r.liveHosts()
	each(r.deadHosts(), r.revive)
	sleep(6)
	r.load.stop()
	r.load.readBack(r.load.keys, final, "")
	s := r.status()
	named := slices.Concat(s.Lost, s.Doubtful)
	if len(named) > 0 {
		words := oneOf(r.rng, []string{"accept-loss", "--yes"}, []string{"restore", "--lost"})
		if r.rec.Episode == "loss-pause" && r.rng.Intn(2) == 0 {
			// A restore would hide the loss of a sound lane, by bringing its keys back.
			words = []string{"accept-loss", "--yes"}
		}
		r.begin(harmless, words[0])()
		r.rec.tested("P21")
		out, ok := "", false
		r.operate(20*time.Second, "accept-loss") // This only lists the loss.
		if r.rec.Episode == "loss-pause" {
			// The command may refuse, but must give up no more than was named.
			sleeper := oneOf(r.rng, survivors...)
			together(func() { r.pause(sleeper, 3) }, func() { sleep(1.2); out, ok = r.operate(2*time.Minute, words...) })
			sleep(3)
		}
		if !ok {
			out, ok = r.operate(2*time.Minute, append(words, r.operatorsWord(lostHosts)...)...)
		}
		if !ok {
			r.rec.breach("P21", "the lost slots could not be reopened", "%v: %.400s", words, out)
			return
		}
	}
	if r.settle(false) {
		r.load.readBack(slices.DeleteFunc(slices.Clone(r.load.keys), func(k *key) bool {
			return slices.ContainsFunc(named, func(span struct{ First, Last int }) bool {
				return span.First <= int(k.slot) && int(k.slot) <= span.Last
			})
		}), salvaged, "P21")
		r.load.writeEverywhere()
	}
}

func (r *run) powerCut() {
	// The promise is for calm: each lane has been copied since it last changed owner.
	r.round([]string{"pause", "restart", "destroy"}, r.rng.Intn(3))
	if !r.settle(true) {
		return
	}
	r.awaitMoves()
	sleep(3)
	out, ok := r.operate(90*time.Second, "backup")
	must(ok, "the backup did not catch up: %s", out)
	sleep(5 + 2*r.rng.Float64())
	r.rec.PowerCutAt = now()
	r.loseAllAndRestore()
}

func (r *run) loseAllAndRestore() {
	r.rec.tested("P30")
	r.begin(noControl, "every machine is destroyed")
	hosts := r.liveHosts()
	each(hosts, func(host *machine) { host.signal(syscall.SIGSTOP) })
	each(hosts, func(host *machine) { host.kill(); os.RemoveAll(host.dir) })
	r.load.stop()
	each(hosts, r.start)
	for deadline := now() + 40*second; ; sleep(1) {
		sleep(1)
		r.operate(20*time.Second, "accept-loss") // This only lists the loss.
		out, ok := r.operate(2*time.Minute, "restore", "--lost", "--silent-nodes-are-stopped")
		if ok {
			break
		}
		if now() > deadline {
			r.rec.breach("P30", "the restore failed", "%.600s", out)
			return
		}
	}
	r.load.readBack(r.load.keys, restored, "P30")
}

func (r *run) joinAndDrain() {
	r.rec.tested("P19")
	span := Span{Start: now()}
	r.join()
	sleep(oneOf(r.rng, 0.5, 3))
	hosts := r.someHosts(r.m + 1)
	isDrained := r.drain(hosts[0], 2*time.Minute)
	span.End = now()
	if r.rec.Moving = append(r.rec.Moving, span); !isDrained {
		r.rec.breach("P19", "a drain failed, with spare hosts and no fault", "see operator.log")
		return
	}
	together(func() { r.destroy(hosts[0], false, false) }, func() { r.destroySome(hosts[1:], 0) })
	sleep(3)
}

func (r *run) noControl() {
	r.rec.tested("P17")
	for _, group := range [][]*machine{r.controllers, r.etcds} {
		start := now()
		r.hitControl(group, oneOf(r.rng, "kill", "pause", "cut off"), 8)
		r.rec.Uncontrolled = append(r.rec.Uncontrolled, Span{start, now()})
		sleep(3)
	}
}

func (r *run) memoryBound() {
	sleep(12)
	r.pause(r.someHosts(1)[0], 5)
	if r.settle(false) {
		r.destroySome(r.someHosts(r.m), 1)
		r.settle(true)
		sleep(5)
	}
}
