#!/usr/bin/env python3
"""Memory per raw byte (keys + values) of the layout in docs/design.md, from a simulated lane heap.

Counts the heap up to its high-water mark, the index, page checksums and parity. Leaves out the
process's own buffers and the few percent by which the lanes of a small stripe differ.
"""
import bisect
import math
import random

KEY, HEADER, EXPIRY, GRAIN, INDEX_PER_KEY, CHECKSUMS = 24, 4, 6, 4, 7.6, 1 + 4 / 4096
RECORDS = 100_000


class Heap:
    """Best fit with coalescing."""

    def __init__(self):
        self.top = self.free_bytes = 0
        self.holes, self.size_at, self.start_of = [], {}, {}

    def take(self, start):
        size = self.size_at.pop(start)
        del self.start_of[start + size], self.holes[bisect.bisect_left(self.holes, (size, start))]
        self.free_bytes -= size
        return size

    def allocate(self, size):
        fit = bisect.bisect_left(self.holes, (size, 0))
        if fit == len(self.holes):
            self.top += size
            return self.top - size
        start = self.holes[fit][1]
        if rest := self.take(start) - size:
            self.free(start + size, rest)
        return start

    def free(self, start, size):
        if start + size in self.size_at:
            size += self.take(start + size)
        if start in self.start_of:
            start = self.start_of[start]
            size += self.take(start)
        if start + size == self.top:
            self.top = start
            return
        self.size_at[start], self.start_of[start + size] = size, start
        bisect.insort(self.holes, (size, start))
        self.free_bytes += size


class Lane:
    def __init__(self, expiry):
        self.heap, self.records, self.extra = Heap(), {}, HEADER + (EXPIRY if expiry else 0)

    def put(self, key, value):
        self.delete(key)
        size = -(-(self.extra + KEY + value) // GRAIN) * GRAIN
        self.records[key] = (self.heap.allocate(size), size, value)

    def delete(self, key):
        if key in self.records:
            self.heap.free(*self.records.pop(key)[:2])

    def compact(self, slide):
        """Moves the topmost record into a hole until 2% is free; returns bytes moved per byte won.

        Where no hole fits it, `slide` widens the largest by sliding the records above it down.
        """
        heap, moved, top_before = self.heap, 0, self.heap.top
        starting_at = {start: key for key, (start, _, _) in self.records.items()}
        ending_at = {start + size: key for key, (start, size, _) in self.records.items()}
        while heap.free_bytes > 0.02 * heap.top:
            key, (widest, at) = ending_at[heap.top], heap.holes[-1]
            fits = widest >= self.records[key][1]
            if not fits and not slide:
                break
            key = key if fits else starting_at[at + widest]
            start, size, value = self.records[key]
            if fits:
                to = heap.allocate(size)
                heap.free(start, size)
            else:
                to = at
                heap.free(at + size, heap.take(at))
            self.records[key], starting_at[to], ending_at[to + size] = (to, size, value), key, key
            moved += size
        return moved / max(1, top_before - heap.top)

    def raw(self):
        return sum(KEY + value for _, _, value in self.records.values())

    def overhead(self):
        return (self.heap.top + INDEX_PER_KEY * len(self.records)) * CHECKSUMS / self.raw()


def between(low, high):
    return lambda: int(math.exp(random.uniform(math.log(low), math.log(high))))


def row(name, overhead, whole_copies=0.0):
    print(f"{name:64}" + "".join(f"{overhead * (k + m) / k + whole_copies * (m + 1):7.2f}" for k, m in CODES))


def loaded(size, expiry=False):
    lane = Lane(expiry)
    for key in range(RECORDS):
        lane.put(key, size())
    return lane


CODES = [(4, 2), (6, 2), (8, 2), (8, 3)]
random.seed(1)
print(f"{'':64}" + "".join(f"{f'{k}+{m}':>7}" for k, m in CODES))
for name, size in [("100 B", lambda: 100), ("100-300 B", between(100, 300)), ("100 B-4 KB", between(100, 4096))]:
    lane = loaded(size)
    mean_raw = lane.raw() / RECORDS
    row(f"{name}, keys and index copied to each parity", 1 - KEY / mean_raw, (KEY + HEADER + INDEX_PER_KEY) / mean_raw)
    row(f"{name}, loaded", lane.overhead())
    lane = loaded(size, expiry=True)
    row(f"{name}, loaded, every key expires", lane.overhead())
    for _ in range(5 * RECORDS):
        lane.put(random.randrange(RECORDS), size())
    row(f"{name}, then five rewrites a key, each at a new size", lane.overhead())
    for key in random.sample(range(RECORDS), RECORDS // 2):
        lane.delete(key)
    row(f"{name}, then half deleted", lane.overhead())
    cost = lane.compact(slide=True)
    row(f"{name}, then compacted ({cost:.1f} B moved a byte won)", lane.overhead())

lane, large = loaded(between(100, 300), expiry=True), between(1024, 2048)
for key in range(RECORDS):
    luck = random.random()
    if luck < 0.5:
        lane.delete(key)
    elif luck < 0.6:
        lane.put(key, large())
row("drift: of 100-300 B, half deleted and a tenth grown to 1-2 KB", lane.overhead())
lane.compact(slide=False)
row("drift, then topmost records moved into holes", lane.overhead())
cost = lane.compact(slide=True)
row(f"drift, then also sliding ({cost:.1f} B moved a byte won)", lane.overhead())
