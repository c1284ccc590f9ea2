package main

// Faults inside a machine that goes on running: a full tmpfs, flipped bits and a wrong clock.

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const roomyTmpfs = 4 << 30

func (m *machine) resizeTmpfs(bytes int64) {
	shell("", "mount", "-o", fmt.Sprint("remount,size=", bytes), filepath.Dir(m.dir))
}

// squeeze leaves so many bytes free on a host's tmpfs, as another program's files would.
func (r *run) squeeze(host *machine, free int64) (mend func()) {
	end := r.begin(harmless, fmt.Sprintf("%d KiB are left on its tmpfs", free>>10), host)
	// The kernel refuses a size below what is used, which may grow meanwhile.
	for {
		var stats syscall.Statfs_t
		must(syscall.Statfs(filepath.Dir(host.dir), &stats) == nil, "%s has no tmpfs", host.name)
		size := max(int64(stats.Blocks-stats.Bfree)*int64(stats.Bsize)+free, 4096)
		if _, ok := r.execute(time.Minute, "mount", "-o", fmt.Sprint("remount,size=", size), filepath.Dir(host.dir)); ok {
			break
		}
	}
	return func() { host.resizeTmpfs(roomyTmpfs); end() }
}

// fullTmpfs fills the tmpfs of most hosts or all, and restarts or destroys some while it is so.
func (r *run) fullTmpfs() {
	// Overwrites of large values need no room in a lane, but much in its log.
	ballast := keysEverywhere("ballast:")[:400]
	overwrite := func() {
		r.load.sweep(ballast, live, 1, func(c *client, k *key) step {
			return step{command{"SET", k.name, noisePool[c.rng.Intn(8<<20):][:32<<10]}, func(reply, Op) {}}
		})
	}
	overwrite()
	for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
		hosts, free := r.someHosts(r.layout.hosts-oneOf(r.rng, 0, 0, 2)), oneOf[int64](r.rng, 0, 64<<10, 1<<20)
		var mends []func()
		for _, host := range hosts {
			mends = append(mends, r.squeeze(host, free))
		}
		for range r.rng.Intn(4) {
			overwrite()
		}
		if sleep(2); r.rng.Intn(2) == 0 {
			r.round([]string{"destroy", "destroy", "pause", "restart"}, 1+r.rng.Intn(3))
			sleep(2)
		}
		if r.rng.Intn(3) == 0 {
			together(mends...)
			mends = nil
			sleep(2)
		}
		if r.rng.Intn(4) > 0 {
			r.restartEveryHost()
		}
		sleep(2)
		together(mends...)
	}
}

func (r *run) restartEveryHost() {
	r.rec.tested("P25")
	each(r.liveHosts(), func(host *machine) { r.restart(host, syscall.SIGKILL, 0.5) })
}

// flipBits damages a running host's lanes: a bit in each of many files of one kind. The host counts as
// destroyed until a scrub finds nothing wrong.
func (r *run) flipBits(host *machine, rng *rand.Rand) {
	kind, share := oneOf(rng, ".pages", ".pages", ".pages", ".sums", ".log"), oneOf(rng, 0.05, 0.5, 1)
	end := r.begin(destroyed, fmt.Sprintf("a bit flips in %v%% of its %s files", 100*share, kind), host)
	r.rec.tested("P35")
	filepath.WalkDir(host.dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == kind && rng.Float64() < share {
			flipBit(path, rng)
		}
		return nil
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.losses, r.lastLoss, r.whenSafe, r.needsScrub = r.losses+1, now(), append(r.whenSafe, end), true
}

// flipBit picks a byte that is not zero, so that it is in use and in no hole. Of a log it picks one of
// the header.
func flipBit(path string, rng *rand.Rand) {
	const logHeaderBytes = 128
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	bytes := make([]byte, 1<<20)
	length, _ := file.ReadAt(bytes, 0)
	if filepath.Ext(path) == ".log" {
		length = min(length, logHeaderBytes)
	}
	for try := 0; try < 1000 && length > 0; try++ {
		if at := rng.Intn(length); bytes[at] != 0 {
			if _, err := file.ReadAt(bytes[:1], int64(at)); err == nil {
				file.WriteAt([]byte{bytes[0] ^ 1<<rng.Intn(8)}, int64(at))
			}
			return
		}
	}
}

// scrubClean scrubs until nothing is wrong. A scrub that repairs something may fail, or be interrupted.
func (r *run) scrubClean() bool {
	r.setRepairRate(GiB)
	defer r.setRepairRate(r.options.repairRate)
	var out string
	for range 5 {
		var ok bool
		if out, ok = r.operate(time.Minute, "scrub"); ok && strings.Contains(out, "every page is sound") {
			return true
		}
		sleep(1)
	}
	r.rec.breach("P35", "five scrubs did not repair flipped bits", "%.400s", out)
	return false
}

// flips ends with a restart, which shows whether what was repaired is still held against a lane.
func (r *run) flips() {
	random("flip", "flip", "flip", "destroy", "pause", "restart")(r)
	if r.settle(false) {
		r.restartEveryHost()
	}
}

// wrongClocks gives fields expiries before and after, since a hash remembers how far its fields have expired.
func (r *run) wrongClocks() {
	hashes := slices.DeleteFunc(slices.Clone(r.load.keys), func(k *key) bool { return k.kind != hashKey || !k.expires })
	expireFields := func() {
		for range 4 {
			r.load.sweep(hashes, live, 1, func(c *client, k *key) step { return c.putFields(k, c.rng.Int31n(k.width)&^1, 2, true) })
			r.load.sweep(hashes, live, 1, (*client).readAll)
		}
	}
	for end := now() + faultTime; now() < end && !r.isStuck; {
		expireFields()
		r.round([]string{"clock", "clock", "clock", "pause", "restart", "destroy"}, 1+r.rng.Intn(4))
		r.settle(false)
		sleep(seconds(faultGrace))
		expireFields()
		sleep(1)
	}
}

//go:embed clock/skew.c
var skewSource string

const skewLibrary = scratch + "/skew.so"

func (m *machine) clockFile() string { return scratch + "/" + m.name + ".clock" }

func (c *cluster) prepareClocks() {
	shell(skewSource, "cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", skewLibrary, "-ldl")
	for _, m := range slices.Concat(c.hosts, c.controllers) {
		m.setClock(0)
		m.env = []string{"LD_PRELOAD=" + skewLibrary, "CLOCK_OFFSET_FILE=" + m.clockFile()}
	}
}

func (m *machine) setClock(ahead int64) {
	file, err := os.OpenFile(m.clockFile(), os.O_CREATE|os.O_WRONLY, 0o644)
	must(err == nil, "%v", err)
	defer file.Close()
	file.Write(binary.NativeEndian.AppendUint64(nil, uint64(ahead*1000)))
}

func drawSkew(rng *rand.Rand) int64 {
	return oneOf[int64](rng, 2, 60, 3600, 3*86400) * oneOf[int64](rng, 1, -1) * second
}

// skewClock steps the time of day of a host or a controller, and later steps it back. Meanwhile the
// machine may restart, or a host be paused, so that its lanes go to one whose clock is right.
func (r *run) skewClock(m *machine, ahead int64, how string) {
	defer r.begin(harmless, fmt.Sprintf("the clock of %s is off by %+d s", m.name, ahead/second))()
	isHost, index := slices.Contains(r.hosts, m), 0
	if isHost {
		r.rec.locked(func() { index, r.rec.Skews = len(r.rec.Skews), append(r.rec.Skews, Skew{Span{now(), forever}, ahead}) })
		defer r.rec.locked(func() { r.rec.Skews[index].End = now() })
	}
	m.setClock(ahead)
	defer m.setClock(0)
	sleep(1.5)
	if isHost && how != "" {
		r.keepAway(m, how, 1)
	} else if how == "restart" {
		r.hitControl([]*machine{m}, "kill", 0.1)
	}
	sleep(1.5)
}
