package main

// Runs the stock client libraries. Each is a small program in stock/, which passes orders to one library
// and says what the library returned. So the workload and the record are written once, on one clock, while
// pools, redirections and retries are the library's own.

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A way is the part of a library's interface that an order goes through.
type way string

const (
	byCommand     way = "command"
	byPipeline    way = "pipeline"    // Of keys in one slot.
	byBatch       way = "batch"       // A pipeline of keys all over the cluster.
	byTransaction way = "transaction" // MULTI and EXEC, with no watch.
	// Watches the key, and runs the commands one by one. Whatever the answer, the worker's next order is
	// one of the two below.
	byWatch   way = "watch"
	byExec    way = "exec"
	byUnwatch way = "unwatch"
)

// An order is one line of JSON. A worker has one order at a time.
type libraryOrder struct {
	Worker   int       `json:"worker"`
	How      way       `json:"how"`
	Key      string    `json:"key"`
	Commands []command `json:"commands"`
}

type libraryResult struct {
	Value *string // nil for "not found".
	Error string
}

// An answer has a result for each command, or one error for all, or says that a watched key had changed.
type libraryAnswer struct {
	Worker     int
	Results    []libraryResult
	Error      string
	IsConflict bool
}

// Every library gives up on a request long before this.
const libraryPatience = 90 * time.Second

type library struct {
	name    string
	process *os.Process
	mu      sync.Mutex
	orders  *json.Encoder
	answers []chan libraryAnswer // By worker.
}

// librarySettings is a program's first argument. The others are the nodes' addresses.
type librarySettings string

const (
	atDefaults librarySettings = "defaults"
	// The very files of clients/ that docs/develop.md gives. They send no write twice, whatever fails.
	asInGuide librarySettings = "guide"
	// The same files' settings for a gateway, whose address is then the only one.
	atGateway librarySettings = "gateway"
)

// besideTheCheck gives the path of something that `cargo xtask promises` has installed or built.
func besideTheCheck(name string) string {
	self, _ := os.Executable()
	path := filepath.Join(filepath.Dir(self), name)
	_, err := os.Stat(path)
	must(err == nil, "%v: run the check with `cargo xtask promises`", err)
	return path
}

func (c *cluster) startLibraries(workers int, settings librarySettings) []*library {
	stock := besideTheCheck("../tools/promises/stock")
	pythonPath := besideTheCheck("clients/python") + ":" + besideTheCheck("../clients/python")
	return []*library{
		c.startLibrary("go-redis", workers, settings, besideTheCheck("promises-go-redis")),
		c.startLibrary("ioredis", workers, settings, "env", "NODE_PATH="+besideTheCheck("clients/node/node_modules"), "node", stock+"/ioredis.js"),
		c.startLibrary("redis-py", workers, settings, "env", "PYTHONPATH="+pythonPath, "python3", "-B", stock+"/redis_py.py"),
	}
}

func (c *cluster) startLibrary(name string, workers int, settings librarySettings, words ...string) *library {
	log, err := os.Create(filepath.Join(c.logs, name+".log"))
	must(err == nil, "%v", err)
	defer log.Close()
	addresses := c.firstNodes()
	if settings == atGateway {
		addresses = []string{gatewayAddress}
	}
	cmd := exec.Command(words[0], slices.Concat(words[1:], []string{string(settings)}, addresses)...)
	cmd.Stderr = log
	input, _ := cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	err = cmd.Start()
	must(err == nil, "%v", err)
	l := &library{name: name, process: cmd.Process, orders: json.NewEncoder(input)}
	for range workers {
		l.answers = append(l.answers, make(chan libraryAnswer, 1))
	}
	go func() {
		for lines := json.NewDecoder(output); ; {
			var answer libraryAnswer
			if lines.Decode(&answer) != nil {
				break
			}
			l.answers[answer.Worker] <- answer
		}
		for _, answers := range l.answers {
			close(answers)
		}
	}()
	return l
}

func (c *cluster) stopLibrary(l *library) {
	l.process.Kill()
	log, _ := os.ReadFile(filepath.Join(c.logs, l.name+".log"))
	for line := range strings.Lines(string(log)) {
		if strings.HasPrefix(line, "FATAL") {
			c.rec.breach("P47", l.name+" raised an error that no application can catch", "%s", strings.TrimSpace(line))
		}
	}
}

func (l *library) ask(order libraryOrder) libraryAnswer {
	l.mu.Lock()
	l.orders.Encode(order)
	l.mu.Unlock()
	select {
	case answer, isRunning := <-l.answers[order.Worker]:
		must(isRunning, "%s has ended: see its log", l.name)
		return answer
	case <-time.After(libraryPatience):
		panic(setupError(l.name + " never returned from a " + string(order.How)))
	}
}
