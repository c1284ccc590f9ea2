// Promises records what clients see of a real cluster under faults, and judges the record. See README.md.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var promises = strings.Split(`P1 saved writes survive m failures
P2 each key is linearizable
P3 a failed node's keys stay readable
P4 an answer means what it says
P5 beyond m: refused, never wrong
P6 memory under 1.7x
P7 being away costs only time
P8 an old or empty disk does no harm
P9 a false death does no harm
P10 no garbage
P13 transactions are whole
P14 expiry
P15 protection returns
P16 nothing ends unasked
P17 service needs no controller
P18 control faults do no harm
P19 joins and drains keep protection
P20 status is truthful
P21 a loss spares the other slots
P22 the documented memory bound
P23 full nodes
P24 a restart keeps the pods
P25 a restart of everything
P26 tracked reads
P27 FLUSHALL
P28 SCAN
P29 compression
P30 backups
P31 restores to a moment, and again
P35 flipped bits
P37 hosts and racks
P38 status gives nothing up too soon
P40 congestion does no harm
P44 a connection's order
P45 the rolling upgrade
P46 safe-to-stop
P47 stock clients keep working
P54 stock clients in joins and drains
P55 stock clients in planned stops
P56 stock clients in crashes
P57 no error in a join or a drain
P58 /readyz
P59 the map has one timeline
P60 a covered failure leaves a quorum
P61 CLUSTERSCAN
P62 stripewell flush
P63 the writes of clients that hung up
P64 no second cluster forms
P76 a live move loses no write
P77 messages come once and in order
P78 overload applies nothing refused
P80 queues lose and double nothing
P81 blocked clients are woken
P82 a change of the code does no harm
P83 large values are old or new
P84 a gateway changes no answer
P88 a ticket runs once
P89 long scripts are whole
P91 writes go on without a zone
P92 repairs leave sound pages
P93 a restart needs no controller
P94 fronts change no answer
P95 only a cache is evicted`, "\n")

var (
	length     = flag.Duration("time", 10*time.Minute, "go on starting episodes for this long; each that is chosen runs at least once")
	seed       = flag.Int64("seed", time.Now().Unix()%1_000_000*1000, "the first episode's seed; the next ones count up from it")
	chosen     = flag.String("episodes", "", "which to run, with commas (default: all)")
	onlyLayout = flag.String("layout", "", "one layout for all, such as 6+2/8, 4+2/6x3 for three nodes a host, or 4+2/9r3 for three racks (default: by the seed)")
	jobs       = flag.Int("jobs", min(4, max(1, runtime.NumCPU()/2)), "episodes at a time; each takes about 1.5 cores and 1.5 GB, and `memory` 6 GB")
	outDir     = flag.String("out", "", "where the records and logs of breaches are kept (default: a new temporary folder)")
	keepAll    = flag.Bool("keep", false, "keep them for episodes that pass too")
	plant      = flag.String("plant", "", "have a build with debug assertions break this rule of docs/design.md")
	lend       = flag.Bool("lend", false, "have I/O threads read and write every client's socket in every episode, and not only for one seed in three")
	released   = flag.String("released", "target/released/0.4.0/stripewell", "the last release, for the episode `upgrade`")
	list       = flag.Bool("list", false, "list the episodes")
	selfTest   = flag.Bool("self-test", false, "test the judge on made-up histories, against an exhaustive search")
	rejudge    = flag.String("judge", "", "judge a kept record.gz again")
	showCell   = flag.String("cell", "", "with -judge, print the history of this \"key\" or \"key field\"")
	showSpan   = flag.String("between", "", "with -judge, print all that was sent between these seconds, such as 12.5,14")
	inside     = flag.Bool("inside", false, "(internal) play one episode, in namespaces that were made for it")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage, as root: promises [FLAGS] [BINARY]")
		flag.PrintDefaults()
	}
	flag.Parse()
	switch {
	case *list:
		for _, e := range episodes {
			fmt.Printf("%-14s %s\n", e.name, e.about)
		}
	case *selfTest:
		os.Exit(testJudge())
	case *rejudge != "":
		os.Exit(judgeAgain())
	case flag.NArg() > 1:
		flag.Usage()
		os.Exit(2)
	case *inside:
		playInside()
	default:
		os.Exit(runAll())
	}
}

func named(name string) episode {
	at := slices.IndexFunc(episodes, func(e episode) bool { return e.name == name })
	if at < 0 {
		fmt.Fprintf(os.Stderr, "there is no episode %q: see -list\n", name)
		os.Exit(2)
	}
	return episodes[at]
}

func playInside() {
	rec := newRecord()
	rec.Episode = *chosen
	rec.Layout = *onlyLayout
	rec.Seed = *seed
	go func() {
		for {
			start := now()
			time.Sleep(10 * time.Millisecond)
			rec.locked(func() { rec.Stall = max(rec.Stall, now()-start-10_000) })
		}
	}()
	play(rec, named(*chosen), flag.Arg(0), *outDir)
	rec.mu.Lock()
	verdict, _ := judge(rec)
	os.WriteFile(*outDir+"/faults.txt", []byte(rec.timeline()), 0o644)
	if len(verdict.Broken) > 0 || *keepAll {
		rec.save(*outDir + "/record.gz")
	}
	text, _ := json.Marshal(verdict)
	os.WriteFile(*outDir+"/verdict.json", text, 0o644)
}

func playOne(binary, name, layout string, seed int64) (v Verdict, dir string) {
	dir = filepath.Join(*outDir, fmt.Sprint(name, "-", seed))
	os.RemoveAll(dir)
	os.MkdirAll(dir, 0o755)
	self, _ := os.Executable()
	// The shell is the first process of the namespace, and so collects orphans. All end when it does.
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `"$@"; exit $?`, "sh",
		self, "-inside", "-episodes", name, "-layout", layout, "-seed", fmt.Sprint(seed), "-out", dir, "-released", *released, "-keep="+strconv.FormatBool(*keepAll), binary)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "GOMAXPROCS=4"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if *lend || seed%3 == 2 {
		cmd.Env = append(cmd.Env, "STRIPEWELL_IO_THREADS=2", "STRIPEWELL_ALWAYS_USE_IO_THREADS=true")
	}
	if *plant != "" {
		cmd.Env = append(cmd.Env, "STRIPEWELL_PLANT="+*plant)
	}
	out, err := cmd.CombinedOutput()
	if text, _ := os.ReadFile(dir + "/verdict.json"); json.Unmarshal(text, &v) != nil {
		v = Verdict{Episode: name, Layout: layout, Seed: seed, Error: fmt.Sprintf("%v: %.1500s", err, out)}
	}
	if v.Error == "" && len(v.Broken) == 0 && !*keepAll {
		os.RemoveAll(dir)
	}
	return v, dir
}

func runAll() int {
	binary, _ := filepath.Abs(cmp.Or(flag.Arg(0), "target/release/stripewell"))
	*released, _ = filepath.Abs(*released)
	if os.Geteuid() != 0 {
		fmt.Fprintln(os.Stderr, "episodes need root, for their namespaces")
		return 2
	}
	plan := episodes
	if *chosen != "" {
		plan = nil
		for _, name := range strings.Split(*chosen, ",") {
			plan = append(plan, named(name))
		}
	}
	for _, tool := range []string{binary, "etcd", "etcdctl", "nft", "ip", "tc", "unshare", "nsenter", "cc"} {
		if _, err := exec.LookPath(tool); err != nil {
			fmt.Fprintln(os.Stderr, err, "\nOn Debian: apt-get install etcd-server etcd-client nftables iproute2 util-linux gcc")
			return 2
		}
	}
	if *outDir == "" {
		*outDir, _ = os.MkdirTemp("", "promises-")
		defer os.Remove(*outDir)
	}
	*outDir, _ = filepath.Abs(*outDir)
	var mu sync.Mutex
	var verdicts []Verdict
	next := 0
	each(make([]bool, *jobs), func(bool) {
		runtime.LockOSThread() // A child ends with the thread that started it.
		for {
			mu.Lock()
			index := next
			next++
			mu.Unlock()
			if index >= len(plan) && time.Since(began) > *length-time.Minute {
				return
			}
			e, seed, layout := plan[index%len(plan)], *seed+int64(index), *onlyLayout
			if strings.HasSuffix(e.name, "memory") && index >= len(plan) && len(plan) > 1 {
				continue
			}
			if layout == "" {
				layout = e.layouts[scramble(uint64(seed))%uint64(len(e.layouts))]
			}
			v, dir := playOne(binary, e.name, layout, seed)
			mu.Lock()
			verdicts = append(verdicts, v)
			printEpisode(v, dir)
			mu.Unlock()
		}
	})
	return printSummary(verdicts)
}

func printEpisode(v Verdict, dir string) {
	word := "PASS"
	if v.Error != "" {
		word, v.Examples = "ERROR", []string{v.Error}
	} else if len(v.Broken) > 0 {
		word = "FAIL"
	}
	fmt.Printf("%-5s %-13s %-8s seed %d: %d requests, %d faults, longest outage %.1f s, own stall %.2f s", word, v.Episode, v.Layout, v.Seed, v.Requests, v.Faults, seconds(v.LongestOutage), seconds(v.Stall))
	if v.MemoryRatio > 0 {
		fmt.Printf(", memory at most %.2fx", v.MemoryRatio)
	}
	fmt.Println()
	for _, example := range v.Examples {
		fmt.Println("     ", example)
	}
	if word != "PASS" {
		fmt.Printf("      %s\n      Kept in %s. Again: -episodes %s -layout %s -seed %d -time 0\n", v.Options, dir, v.Episode, v.Layout, v.Seed)
	}
}

func printSummary(verdicts []Verdict) (code int) {
	var total Verdict
	notes, errors := map[string]int{}, 0
	for _, v := range verdicts {
		total.Requests, total.Ops, total.Faults = total.Requests+v.Requests, total.Ops+v.Ops, total.Faults+v.Faults
		total.Saved, total.Refused, total.Unknown = total.Saved+v.Saved, total.Refused+v.Refused, total.Unknown+v.Unknown
		for note, count := range v.Notes {
			notes[note] += count
		}
		if v.Error != "" {
			errors, code = errors+1, 2
		}
	}
	fmt.Printf("\n%d episodes, of which %d could not be played. %d requests made %d operations on cells. Of the writes, %d were saved, %d refused and %d uncertain.\n\n",
		len(verdicts), errors, total.Requests, total.Ops, total.Saved, total.Refused, total.Unknown)
	for _, promise := range promises {
		id, about, _ := strings.Cut(promise, " ")
		tested, broken := 0, []string{}
		for _, v := range verdicts {
			if v.Tested[id] > 0 || v.Broken[id] > 0 {
				tested++
			}
			if v.Broken[id] > 0 {
				broken = append(broken, v.Episode)
			}
		}
		result := fmt.Sprintf("held in %d episodes", tested)
		if count := len(broken); count > 0 {
			slices.Sort(broken)
			result, code = fmt.Sprintf("BROKEN in %d of %d episodes: %s", count, tested, strings.Join(slices.Compact(broken), ", ")), 1
		} else if tested == 0 {
			result = "not tested"
		}
		fmt.Printf("%-4s%-38s%s\n", id, about, result)
	}
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		fmt.Printf("note: %d %s\n", notes[note], note)
	}
	return code
}

func judgeAgain() int {
	rec, err := loadRecord(*rejudge)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 2
	}
	if *showCell != "" {
		rec.histories(func(cell int32, ops []Op) {
			if rec.Cells[cell].String() == *showCell {
				slices.SortStableFunc(ops, func(a, b Op) int { return int(a.Call - b.Call) })
				for _, op := range ops {
					fmt.Println(rec.describe(op))
				}
			}
		})
		for _, use := range rec.Uses {
			if use.Cell == *showCell {
				fmt.Println(use)
			}
		}
		return 0
	}
	if from, to := 0.0, 0.0; *showSpan != "" {
		fmt.Sscanf(*showSpan, "%f,%f", &from, &to)
		slices.SortStableFunc(rec.Ops, func(a, b Op) int { return int(a.Call - b.Call) })
		for _, op := range rec.Ops {
			if at := seconds(op.Call); from <= at && at <= to {
				fmt.Printf("%s: %s\n", rec.describe(op), rec.Cells[op.Cell])
			}
		}
		for _, use := range rec.Uses {
			if at := seconds(use.Start); from <= at && at <= to {
				fmt.Printf("%v: %s\n", use, use.Cell)
			}
		}
		return 0
	}
	v, breaches := judge(rec)
	fmt.Print(rec.timeline())
	for _, b := range breaches {
		fmt.Printf("%.2f %s %s: %s\n", seconds(b.At), b.Promise, b.What, b.Detail)
	}
	return printSummary([]Verdict{v})
}
