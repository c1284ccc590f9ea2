package main

// How long the kernel kept the cluster's threads waiting for a core, which tells a starved machine from a slow cluster.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A Starvation is the largest share of a stretch for which one thread of a node or a controller waited for a core.
type Starvation struct {
	Span
	Share float64
}

func (c *cluster) watchStarvation() {
	for waitedNs, last := map[string]int64{}, now(); ; {
		sleep(1)
		it, before := Starvation{Span: Span{last, now()}}, waitedNs
		waitedNs, last = map[string]int64{}, it.End
		for _, m := range slices.Concat(c.hosts, c.controllers) {
			for _, pid := range c.nodePids(m) {
				paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
				for _, path := range paths {
					var ran, waited int64
					text, _ := os.ReadFile(path)
					fmt.Sscan(string(text), &ran, &waited)
					if waitedNs[path] = waited; before[path] > 0 {
						it.Share = max(it.Share, float64(waited-before[path])/1000/float64(it.End-it.Start))
					}
				}
			}
		}
		c.rec.locked(func() { c.rec.Starvations = append(c.rec.Starvations, it) })
	}
}

// starvationAt gives the mean share in the seconds from a moment.
func (r *Record) starvationAt(at int64) float64 {
	sum, count := 0.0, 0
	for _, it := range r.Starvations {
		if it.End > at && it.Start < at+3*second {
			sum, count = sum+it.Share, count+1
		}
	}
	return sum / float64(max(count, 1))
}
