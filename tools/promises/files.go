package main

// Episodes in which files change under nodes that go on running.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	backupDir  = scratch + "/backup"
	byRenaming = "the directory, by renaming"
)

// whilePaused lets the body see and change a host's directory at one moment of the host's time.
func (r *run) whilePaused(host *machine, what string, body func()) {
	spring := r.load.ambush(host)
	defer r.begin(away, "pause, "+what, host)()
	host.signal(syscall.SIGSTOP)
	sleep(0.02)
	body()
	spring()
	sleep(0.02)
	host.signal(syscall.SIGCONT)
}

func (m *machine) oldCopy() string { return m.dir + ".old" }

func (r *run) copyDirectory(host *machine) {
	os.RemoveAll(host.oldCopy())
	r.whilePaused(host, "for a copy of its directory", func() { r.execute(time.Minute, "cp", "-a", "--sparse=always", host.dir, host.oldCopy()) })
}

// putOldFilesBack gives a host's nodes a copy that is `age` seconds old, and does not restart them.
// The host counts as destroyed until a scrub finds nothing wrong.
func (r *run) putOldFilesBack(host *machine, how string, age, pause float64) {
	old := host.oldCopy()
	r.copyDirectory(host)
	sleep(age)
	end := r.begin(destroyed, "old files under its living nodes: "+how, host)
	r.rec.tested("P8")
	r.whilePaused(host, "to put them back", func() {
		defer sleep(pause)
		if how == byRenaming {
			os.RemoveAll(host.dir)
			os.Rename(old, host.dir)
			return
		}
		filepath.WalkDir(old, func(path string, entry fs.DirEntry, err error) error {
			kind := filepath.Ext(path)
			if err != nil || entry.IsDir() || how != "all files" && kind == "" || how == "pages and checksums" && kind == ".log" {
				return nil
			}
			// A file is not cut short, since no process outlives the loss of memory that it has mapped.
			if file, err := os.OpenFile(host.dir+strings.TrimPrefix(path, old), os.O_WRONLY, 0); err == nil {
				bytes, _ := os.ReadFile(path)
				file.Write(bytes)
				file.Close()
			}
			return nil
		})
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.losses, r.lastLoss, r.whenSafe, r.needsScrub = r.losses+1, now(), append(r.whenSafe, end), true
	r.spoiled = append(r.spoiled, host)
}

// oldFiles spoils some hosts and destroys others, m in all. A restart then shows what the directories hold.
func oldFiles(ways ...string) func(*run) {
	return func(r *run) {
		for end := now() + faultTime; now() < end && !r.isStuck; r.settle(false) {
			hosts, spoiled := r.someHosts(r.m), 1+r.rng.Intn(r.m)
			var bodies []func()
			for _, host := range hosts[:spoiled] {
				how, age, pause := oneOf(r.rng, ways...), oneOf(r.rng, 0.3, 1, 3), oneOf(r.rng, 0, 0, 0.3, 2)
				bodies = append(bodies, func() { r.putOldFilesBack(host, how, age, pause) })
			}
			together(bodies...)
			sleep(oneOf(r.rng, 0, 0.2, 2))
			if r.destroySome(hosts[spoiled:], 0); r.rng.Intn(2) == 0 {
				r.restartEveryHost()
			}
		}
	}
}

// mountOverBackup shows a host's nodes another directory in the backup's place, until the result is called.
func (r *run) mountOverBackup(host *machine, dir string) (mend func()) {
	inside := func(words ...string) {
		shell("", slices.Concat([]string{"nsenter", "--mount", "--target", fmt.Sprint(r.nodePids(host)[0])}, words)...)
	}
	inside("mount", "--bind", dir, backupDir)
	return func() { inside("umount", "--lazy", backupDir) }
}

// swapBackup may see `stripewell backup` fail while a host writes elsewhere. Once it has succeeded, a
// restore must give every key.
func swapBackup(isCopy bool) func(*run) {
	return func(r *run) {
		out, ok := r.operate(90*time.Second, "backup")
		must(ok, "the backup did not catch up: %s", out)
		host, other := r.someHosts(1)[0], backupDir+".other"
		end := r.begin(harmless, "its backup directory is swapped for "+map[bool]string{true: "a copy", false: "an empty one"}[isCopy], host)
		if os.Mkdir(other, 0o700); isCopy {
			r.execute(time.Minute, "cp", "-a", backupDir+"/.", other)
		}
		unmount := r.mountOverBackup(host, other)
		sleep(oneOf(r.rng, 1.0, 7, 15))
		mend, isMended := func() { unmount(); end() }, r.rng.Intn(2) == 0
		if isMended {
			mend()
			sleep(oneOf(r.rng, 0.0, 3))
		}
		r.load.stop()
		r.load.readBack(r.load.keys, final, "P1")
		if out, ok = r.operate(25*time.Second, "backup"); !ok {
			if !isMended {
				r.rec.note("backups that were refused while a host wrote elsewhere", 1)
				mend()
			}
			out, ok = r.operate(90*time.Second, "backup")
		}
		if !ok {
			r.rec.breach("P30", "`stripewell backup` failed though every host has the directory again", "%.400s", out)
			return
		}
		r.loseAllAndRestore()
	}
}
