package main

// The machines of one episode. It runs in namespaces of its own, with the bridge and the clients in
// the outer one, so that nothing of it is left behind and nothing else can be reached.

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	scratch    = "/run/netns/scratch"
	extraHosts = 2 // For joins.
	operatorIP = "10.77.0.200"
)

const (
	KiB uint64 = 1 << 10
	MiB        = KiB << 10
	GiB        = MiB << 10
)

func clientIP(crowd int) string { return fmt.Sprint("10.77.0.", 201+crowd) }

// A layout is written as "6+2/10x2": the code, the hosts, and the nodes of each. An "r5" after it
// deals the hosts into five racks.
type layout struct{ k, m, hosts, perHost, racks int }

func parseLayout(text string) (l layout) {
	l.perHost = 1
	n, _ := fmt.Sscanf(text, "%d+%d/%dx%d", &l.k, &l.m, &l.hosts, &l.perHost)
	must(n >= 3, "%q is no layout", text)
	if _, racks, ok := strings.Cut(text, "r"); ok {
		l.racks, _ = strconv.Atoi(racks)
	}
	return l
}

// rackOf takes each host for a rack of its own, if there are none.
func (l layout) rackOf(host int) int {
	if l.racks == 0 {
		return host
	}
	return host % l.racks
}

// holdsStripes tells whether a stripe fits on these hosts, with at most m lanes in a rack.
func (l layout) holdsStripes(hosts []*machine) bool {
	inRack, lanes := map[int]int{}, 0
	for _, host := range hosts {
		if inRack[l.rackOf(host.index)]++; inRack[l.rackOf(host.index)] <= l.m {
			lanes++
		}
	}
	return lanes >= l.k+l.m
}

type setupError string

func must(ok bool, format string, args ...any) {
	if !ok {
		panic(setupError(fmt.Sprintf(format, args...)))
	}
}

// A machine runs one program: a node, a server of several nodes, a controller or a member of etcd.
type machine struct {
	name, ip, dir string
	index         int
	words, env    []string
	wrapper       []string // A command that becomes the program.
	mu            sync.Mutex
	pid           int
	ended         chan struct{}
	isDoomed      *atomic.Bool
	faults        atomic.Int32
	hasStarted    atomic.Bool
}

type cluster struct {
	layout
	rec                       *Record
	binary, logs              string
	env                       []string
	hosts, controllers, etcds []*machine
	rulesMu                   sync.Mutex
	rules                     map[*string]bool
	firewalls                 atomic.Int32
	line                      delayLine
}

type options struct {
	memoryMiB, stripes                   int
	repairRate                           uint64
	compress                             string
	secret, confirmReads, backup, noDirs bool
	upgradeTo                            string
	clocks, ownMounts, hasFronts         bool
}

func shell(input string, words ...string) {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	must(err == nil, "%v: %v: %s", words, err, out)
}

func ips(machines ...*machine) (list []string) {
	for _, m := range machines {
		list = append(list, m.ip)
	}
	return list
}

func joined(machines []*machine, format string) string {
	var list []string
	for _, m := range machines {
		list = append(list, strings.NewReplacer("IP", m.ip, "NAME", m.name).Replace(format))
	}
	return strings.Join(list, ",")
}

func newCluster(rec *Record, l layout, o options, binary, logs string) *cluster {
	c := &cluster{layout: l, rec: rec, binary: binary, logs: logs, rules: map[*string]bool{}, env: append(os.Environ(), "ETCDCTL_API=3", "NO_COLOR=1")}
	if o.secret {
		c.env = append(c.env, "STRIPEWELL_SECRET="+strings.Repeat("5e", 32))
	}
	os.MkdirAll("/run/netns", 0o755)
	shell("", "mount", "-t", "tmpfs", "-o", "mode=755,size=8g", "tmpfs", "/run/netns")
	os.MkdirAll(backupDir, 0o700)
	script := "link set lo up\nlink add br0 type bridge\nlink set br0 address 02:00:00:00:00:01 up\n"
	for _, ip := range []string{operatorIP, clientIP(0), clientIP(1), clientIP(2)} {
		script += "addr add " + ip + "/24 dev br0\n"
	}
	for i := range fanAddresses {
		script += "addr add " + fanIP(i) + "/24 dev br0\n"
	}
	group := func(name string, count, firstIP int) (machines []*machine) {
		for i := range count {
			m := &machine{name: fmt.Sprint(name, i), index: i, ip: fmt.Sprint("10.77.0.", firstIP+i)}
			m.dir, machines = scratch+"/"+m.name, append(machines, m)
			script += fmt.Sprintf("netns add %[1]s\nlink add %[1]s type veth peer name eth0 netns %[1]s\nlink set %[1]s master br0 up\n", m.name)
		}
		return machines
	}
	c.hosts, c.controllers, c.etcds = group("host", l.hosts+extraHosts, 100), group("control", 3, 10), group("etcd", 3, 20)
	shell(script, "ip", "-batch", "-")
	each(c.hosts, func(m *machine) {
		os.Mkdir(m.dir, 0o755)
		shell("", "mount", "-t", "tmpfs", "-o", fmt.Sprint("mode=755,size=", roomyTmpfs), "tmpfs", m.dir)
		m.dir += "/state"
	})
	if o.clocks {
		c.prepareClocks()
	}
	each(c.machines(), func(m *machine) {
		shell("link set lo up\naddr add "+m.ip+"/24 dev eth0\nlink set eth0 up\n", "ip", "-n", m.name, "-batch", "-")
	})
	for _, m := range c.etcds {
		m.words = slices.Concat([]string{"etcd", "--listen-client-urls", "http://" + m.ip + ":2379", "--advertise-client-urls", "http://" + m.ip + ":2379",
			"--listen-peer-urls", "http://" + m.ip + ":2380", "--logger", "zap", "--log-level", "error"}, c.etcdFlags(m))
	}
	for _, m := range c.controllers {
		m.words = []string{binary, "controller", "--insecure", "--listen", m.ip + ":6999", "--etcd", joined(c.etcds, "http://IP:2379"), "--compress", o.compress,
			"--code", fmt.Sprint(l.k, "+", l.m), "--members-file", m.dir + ".members"}
		if o.stripes != 0 {
			m.words = append(m.words, "--stripes", fmt.Sprint(o.stripes))
		}
		if o.backup {
			m.words = append(m.words, "--backup", backupDir)
		}
	}
	for _, m := range c.hosts {
		m.words = []string{binary, "node", "--listen", m.ip + ":7000", "--peer-listen", m.ip + ":7100", "--http", fmt.Sprint(m.ip, ":", firstHTTPPort)}
		if !o.noDirs {
			m.words = append(m.words, "--state-dir", m.dir)
		}
		if l.perHost > 1 {
			m.words[1] = "server"
			m.words = append(m.words, "--nodes", fmt.Sprint(l.perHost), "--total-memory", fmt.Sprint(l.perHost, "GiB"), "--")
		}
		if m.words = append(m.words, "--insecure", "--host", m.name, "--controller", joined(c.controllers, "IP:6999")); o.confirmReads {
			m.words = append(m.words, "--confirm-reads")
		}
		if o.hasFronts {
			m.words = append(m.words, "--hot-key-reads", fmt.Sprint(hotKeyReads))
		}
		if o.ownMounts {
			m.wrapper = []string{"unshare", "--mount"}
		}
		if l.racks != 0 {
			m.words = append(m.words, "--rack", fmt.Sprint("rack", l.rackOf(m.index)))
		}
		if o.memoryMiB != 0 {
			m.words = append(m.words, "--memory", fmt.Sprint(o.memoryMiB, "MiB"))
		}
		for i := range l.perHost {
			rec.Nodes = append(rec.Nodes, fmt.Sprint(m.ip, ":", 7000+i))
		}
	}
	each(slices.Concat(c.etcds, c.controllers, c.hosts[:l.hosts]), c.start)
	for deadline, isFormed := now()+60*second, false; c.status().Health != "protected"; time.Sleep(300 * time.Millisecond) {
		must(now() < deadline, "the cluster did not form")
		if !isFormed {
			_, isFormed = c.operate(10*time.Second, "init", "--nodes", fmt.Sprint(l.hosts*l.perHost))
		}
	}
	return c
}

func (c *cluster) etcdFlags(m *machine) []string {
	return []string{"--name", m.name, "--data-dir", m.dir, "--initial-advertise-peer-urls", "http://" + m.ip + ":2380", "--initial-cluster", joined(c.etcds, "NAME=http://IP:2380")}
}

func (c *cluster) machines() []*machine { return slices.Concat(c.hosts, c.controllers, c.etcds) }

func each[T any](items []T, body func(T)) {
	var group sync.WaitGroup
	for _, item := range items {
		group.Add(1)
		go func() {
			defer group.Done()
			body(item)
		}()
	}
	group.Wait()
}

func (c *cluster) start(m *machine) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pid != 0 {
		return
	}
	log, err := os.OpenFile(filepath.Join(c.logs, m.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err == nil, "%v", err)
	defer log.Close()
	fmt.Fprintf(log, "=== started at %.3f s, %s\n", seconds(now()), time.Now().UTC().Format("15:04:05.000"))
	cmd := exec.Command("nsenter", slices.Concat([]string{"--net=/run/netns/" + m.name}, m.wrapper, m.words)...)
	cmd.Stdout, cmd.Stderr, cmd.Env, cmd.Dir, cmd.SysProcAttr = log, log, slices.Concat(c.env, m.env), scratch, &syscall.SysProcAttr{Setpgid: true}
	err = cmd.Start()
	must(err == nil, "%v", err)
	ended, isDoomed := make(chan struct{}), new(atomic.Bool)
	m.pid, m.ended, m.isDoomed = cmd.Process.Pid, ended, isDoomed
	m.hasStarted.Store(true)
	go func() {
		err := cmd.Wait()
		if close(ended); isDoomed.Load() {
			return
		}
		if !slices.Contains(c.etcds, m) {
			c.rec.breach("P16", "a process ended unasked", "%s: %v: %s", m.name, err, c.lastLines(m))
		}
		// As a service manager would.
		time.Sleep(time.Second)
		m.mu.Lock()
		isDue := !isDoomed.Swap(true)
		if isDue {
			m.pid = 0
		}
		if m.mu.Unlock(); isDue {
			c.start(m)
		}
	}()
}

func (c *cluster) log(m *machine) string {
	text, _ := os.ReadFile(filepath.Join(c.logs, m.name+".log"))
	return string(text)
}

func (c *cluster) lastLines(m *machine) string {
	text := c.log(m)
	if at := strings.LastIndex(text, "panicked at"); at >= 0 {
		text = text[at:min(len(text), at+250)]
	}
	return strings.ReplaceAll(text[max(0, len(text)-250):], "\n", " ")
}

// nodePids gives the processes of a host's nodes.
func (c *cluster) nodePids(m *machine) (pids []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pid != 0 && m.words[1] != "server" {
		return []int{m.pid}
	}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", m.pid))
	for _, word := range strings.Fields(string(text)) {
		pid, _ := strconv.Atoi(word)
		pids = append(pids, pid)
	}
	return pids
}

func (m *machine) signal(signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pid != 0 {
		syscall.Kill(-m.pid, signal)
	}
}

// end returns once all the machine's processes are gone.
func (m *machine) end(signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pid == 0 {
		return
	}
	m.isDoomed.Store(true)
	if signal == syscall.SIGTERM {
		syscall.Kill(m.pid, signal)
		select {
		case <-m.ended:
		case <-time.After(10 * time.Second):
		}
	}
	syscall.Kill(-m.pid, syscall.SIGKILL)
	<-m.ended
	for deadline := now() + 10*second; syscall.Kill(-m.pid, 0) == nil && now() < deadline; {
		time.Sleep(time.Millisecond)
	}
	m.pid = 0
}

func (m *machine) kill() { m.end(syscall.SIGKILL) }

func (m *machine) isRunning() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pid != 0
}

// judgeLogs finds the crashes that `stripewell server` has covered up.
func (c *cluster) judgeLogs() {
	c.rec.tested("P16")
	for _, m := range slices.Concat(c.hosts, c.controllers, []*machine{{name: "gateway"}}) {
		for _, line := range strings.Split(c.log(m), "\n") {
			if strings.Contains(line, "panicked at") || strings.Contains(line, "has ended (") && !strings.Contains(line, "SIGKILL") {
				_, rest, _ := strings.Cut(c.log(m), line)
				c.rec.breach("P16", "a log tells of a crash", "%s: %s%.200s", m.name, line, strings.ReplaceAll(rest, "\n", " "))
			}
		}
	}
}

// drop loses this share of the packets from some addresses to others, until the result is called.
func (c *cluster) drop(from, to []string, percent int, bothWays bool) (mend func()) {
	rule := func(from, to []string) string {
		return fmt.Sprintf("ip saddr {%s} ip daddr {%s} numgen random mod 100 <= %d drop\n", strings.Join(from, ","), strings.Join(to, ","), percent-1)
	}
	text := rule(from, to)
	if bothWays {
		text += rule(to, from)
	}
	change := func(isOn bool) {
		c.rulesMu.Lock()
		defer c.rulesMu.Unlock()
		c.rules[&text] = isOn
		script := "flush ruleset\ntable bridge faults {\nchain cuts {\n"
		for rule, isOn := range c.rules {
			if isOn {
				script += *rule
			}
		}
		script += "}\n"
		for _, hook := range []string{"input", "forward", "output"} {
			script += fmt.Sprintf("chain at_%[1]s {\ntype filter hook %[1]s priority 0\njump cuts\n}\n", hook)
		}
		shell(script+"}\n", "nft", "-f", "-")
	}
	change(true)
	return func() { change(false) }
}

// others gives every address but these, with the clients' and the operator's.
func (c *cluster) others(but ...string) []string {
	all := append(ips(c.machines()...), operatorIP, clientIP(0), clientIP(1), clientIP(2))
	return slices.DeleteFunc(all, func(ip string) bool { return slices.Contains(but, ip) })
}

// throttle makes a host's link thin in both directions.
func (c *cluster) throttle(m *machine, rate string) (mend func()) {
	ends := [][]string{{"tc", "qdisc", "", "dev", m.name, "root"}, {"tc", "-n", m.name, "qdisc", "", "dev", "eth0", "root"}}
	change := func(verb string, more ...string) {
		for _, words := range ends {
			words = slices.Concat(words, more)
			words[slices.Index(words, "")] = verb
			shell("", words...)
		}
	}
	change("replace", "tbf", "rate", rate, "burst", "32kb", "latency", "400ms")
	return func() { change("del") }
}

// nodesOf gives the client addresses of a host's nodes.
func (c *cluster) nodesOf(host *machine) []string {
	return c.rec.Nodes[host.index*c.perHost:][:c.perHost]
}

// firstNodes gives those of the nodes that the cluster formed with.
func (c *cluster) firstNodes() []string { return c.rec.Nodes[:c.layout.hosts*c.perHost] }

func (c *cluster) startedNodes() (nodes []int16) {
	for node := range len(c.hosts) * c.perHost {
		if c.hosts[node/c.perHost].hasStarted.Load() {
			nodes = append(nodes, int16(node))
		}
	}
	return nodes
}

func (c *cluster) anyNode(rng *rand.Rand) int16 {
	nodes := c.startedNodes()
	return nodes[rng.Intn(len(nodes))]
}

// soundNode is one to which the check is doing nothing, if there is one.
func (c *cluster) soundNode(rng *rand.Rand) int16 {
	for range 50 {
		if node := c.anyNode(rng); c.hosts[int(node)/c.perHost].faults.Load() == 0 {
			return node
		}
	}
	return c.anyNode(rng)
}

func (c *cluster) execute(timeout time.Duration, words ...string) (string, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Env = c.env
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

// operate runs an operator's command, and logs it.
func (c *cluster) operate(timeout time.Duration, words ...string) (string, bool) {
	return c.operateAt(c.controllers, timeout, words...)
}

func (c *cluster) operateAt(controllers []*machine, timeout time.Duration, words ...string) (string, bool) {
	start := now()
	program := []string{c.binary}
	// A single controller is asked from its own machine, so that it answers on either side of a split.
	if len(controllers) == 1 {
		program = []string{"nsenter", "--net=/run/netns/" + controllers[0].name, c.binary}
	}
	out, ok := c.execute(timeout, slices.Concat(program, words, []string{"--controller", joined(controllers, "IP:6999")})...)
	if log, err := os.OpenFile(c.logs+"/operator.log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644); err == nil && !slices.Contains(words, "--json") {
		fmt.Fprintf(log, "=== %.2f to %.2f s: %v at %s: %v\n%s\n", seconds(start), seconds(now()), words, joined(controllers, "NAME"), ok, out)
		log.Close()
	}
	return out, ok
}

type place struct{ Address, Host, Rack string }

type nodeStatus struct {
	Host   string
	Pod    int
	Living bool
	Votes  int
}

type status struct {
	Cluster         string
	Version         uint64
	Health, Summary string
	Warnings        []string
	Lost            []struct{ First, Last int } `json:"lost_slots"`
	Doubtful        []struct{ First, Last int } `json:"doubtful_slots"`
	Repair          struct {
		Moves int
		Rate  uint64 `json:"limit_bytes_per_s"`
	}
	Stripes []struct{ Places []place }
	Nodes   []nodeStatus
	Voters  struct{ Missing []string }
	Restore *struct {
		Closed []struct{ First, Last int } `json:"closed_slots"`
	}
}

func (c *cluster) status() status { return c.statusAt(c.controllers, 8*time.Second) }

// statusAt also records the version of the map that it was shown.
func (c *cluster) statusAt(controllers []*machine, patience time.Duration) (s status) {
	start := now()
	out, _ := c.operateAt(controllers, patience, "status", "--json")
	json.NewDecoder(strings.NewReader(out[max(0, strings.Index(out, "{")):])).Decode(&s)
	if len(s.Stripes) > 0 {
		sighting := Sighting{Span{start, now()}, s.Cluster, s.Version, s.Repair.Rate}
		c.rec.locked(func() { c.rec.Sightings = append(c.rec.Sightings, sighting) })
	}
	return s
}

// memory asks the kernel. The files of a state directory count once, whether or not they are mapped.
func (c *cluster) memory() (bytes, largest int64, nodes int) {
	for _, m := range c.hosts {
		before := bytes
		for _, pid := range c.nodePids(m) {
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
			for _, line := range strings.Split(string(text), "\n") {
				if words := strings.Fields(line); len(words) == 3 && (words[0] == "RssAnon:" || words[0] == "RssFile:") {
					kilobytes, _ := strconv.ParseInt(words[1], 10, 64)
					bytes += kilobytes << 10
				}
			}
			nodes++
		}
		filepath.WalkDir(m.dir, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil {
					bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
				}
			}
			return nil
		})
		largest = max(largest, bytes-before)
	}
	return bytes, largest, nodes
}
