#!/usr/bin/env python3
"""History: a randomized model of the first stripe protocol (journal/003), with real GF(2^8) parity.

It is from before moves, layers and today's leases, and no test runs it. `cargo xtask sim search`
searches the real code instead (journal/098).

    protocol_model.py [RUNS]      runs the protocol, then each variant that drops one rule

A page is one byte. Links are FIFO, members learn of a new map late, a crash cuts its outgoing
messages anywhere, and an evicted member may be alive and go on working. `Truth` is bookkeeping for
the checks and never steers the protocol. Not modelled: clock drift, reconnects, late reports to the
controller, checksums, lanes that change length, planned moves, vacant places, and m other than 2.
"""
import os
import random
import sys
from collections import deque, namedtuple
from multiprocessing import Pool

K, M, PAGES = 3, 2, 2

RULES = {
    "ack-all": "a write is acknowledged only when every parity holds it",
    "fence": "a parity refuses a lane's former owner",
    "cut": "a new owner brings all parities to one position",
    "cut-confirmed": "a new owner serves only once every parity has confirmed the cut",
    "scratch-follows": "a decode's scratch page follows a lane's changes until that lane answers",
    "scratch-stops": "a decode's scratch page stops following a lane that has answered",
    "answer-in-stream": "a lane shows its page only to a parity that gets all its deltas",
    "one-epoch": "residuals are combined only within one epoch",
    "whole-when-stable": "a new parity is whole only once the stable mark has passed its last fold",
    "restart-parity": "an unfinished parity starts over when a data lane changes owner",
    "read-waits": "a read never shows a write that is not yet saved",
    "read-confirmed": "a read without a lease is confirmed by every parity",
    "outwait-lease": "a new owner reads at once, but writes only when the old owner's lease has run out",
    "evict-at-most-m": "at most m lanes of a stripe are ever unfinished",
}

EXP = [1] * 510
for i in range(1, 510):
    EXP[i] = (EXP[i - 1] << 1) ^ (0x11D if EXP[i - 1] & 0x80 else 0)
LOG = {EXP[i]: i for i in range(255)}


def mul(a, b):
    return EXP[LOG[a] + LOG[b]] if a and b else 0


def div(a, b):
    return EXP[LOG[a] + 255 - LOG[b]] if a else 0


def coefficient(parity_lane, data_lane):
    return EXP[(parity_lane - K) * data_lane]


Map = namedtuple("Map", "epoch members")
Truth = namedtuple("Truth", "pages writes")


class Violation(Exception):
    pass


def check(holds, what):
    if not holds:
        raise Violation(what)


class Member:
    def __init__(self, world, lane, born):
        self.world, self.lane, self.born = world, lane, born
        self.map, self.alive = None, True

    def send(self, to, *message):
        self.world.links.setdefault((self, to), deque()).append(message)

    def ready_for(self, message):
        return self.map is not None


class Data(Member):
    def __init__(self, world, lane, born):
        super().__init__(world, lane, born)
        self.pages = [None if born else 0] * PAGES
        self.serving = not born
        self.truth = Truth((0,) * PAGES, frozenset())
        self.position = self.stable = self.lease_ends = 0
        self.writes_from = None if born else 0
        self.unsaved = deque()  # (position, write, pages)
        self.held = {}  # parity -> the position that it holds
        self.unfolded = {}  # parity -> the pages that it still lacks
        self.requested, self.residuals, self.reads, self.early_asks = set(), {}, [], []

    def parities(self):
        return self.map.members[K:]

    def elders(self):
        return [p for p in self.parities() if p.born < self.born or not p.born]

    def on_map(self):
        if self.writes_from is None:
            self.writes_from = self.world.now + self.world.lease_ticks * self.world.keeps("outwait-lease")
        if self.world.keeps("one-epoch"):
            self.residuals = {}
        if self.serving:
            return self.open_streams()
        self.positions, self.confirmed = {}, set()
        for parity in self.elders():
            self.send(parity, "fence", self.map.epoch)

    def on_fenced(self, parity, epoch, position):
        if self.serving or epoch != self.map.epoch:
            return
        self.positions[parity] = position
        if len(self.positions) == len(self.elders()):
            self.position = self.stable = min(p for p in self.positions.values() if p is not None)
            for elder in self.elders():
                self.send(elder, "cut", epoch, self.position)

    def on_cut_done(self, parity, epoch, truth):
        if self.serving or epoch != self.map.epoch:
            return
        self.confirmed.add(parity)
        if len(self.confirmed) == len(self.elders()) or not self.world.keeps("cut-confirmed"):
            self.serving, self.truth = True, truth or self.truth
            self.world.took_over(self)
            self.open_streams()
            for ask in self.early_asks:
                self.on_ask(*ask)

    def open_streams(self):
        self.held = {p: at for p, at in self.held.items() if p in self.parities()}
        for parity in self.parities():
            if parity in self.held:
                continue
            if parity in self.elders():
                self.held[parity], self.unfolded[parity] = self.position, set()
                continue
            self.held[parity], self.unfolded[parity] = -1, set(range(PAGES))
            self.send(parity, "join", self.position, self.truth)
            for _, _, pages in self.unsaved:
                self.fold(parity, pages)
            self.send(parity, "mark", self.stable)

    def fold(self, parity, pages):
        for page in pages:
            if page in self.unfolded[parity]:
                self.unfolded[parity].remove(page)
                self.send(parity, "fold", page, self.pages[page])

    def write(self, rng):
        pages = rng.sample(range(PAGES), rng.randint(1, 2))
        if not all([self.present(page) for page in pages]) or self.world.now < self.writes_from:
            return
        for parity in self.parities():
            self.fold(parity, pages)
        delta, image, write = {p: rng.randint(1, 255) for p in pages}, list(self.truth.pages), object()
        for page, xor in delta.items():
            self.pages[page] ^= xor
            image[page] ^= xor
        self.position += 1
        self.truth = Truth(tuple(image), self.truth.writes | {write})
        self.unsaved.append((self.position, write, pages))
        for parity in self.parities():
            self.send(parity, "delta", delta, self.truth)

    def on_held(self, parity, position):
        if parity not in self.held:
            return
        self.held[parity] = position
        saved = (min if self.world.keeps("ack-all") else max)(self.held.values())
        if saved <= self.stable:
            return
        self.stable = saved
        while self.unsaved and self.unsaved[0][0] <= saved:
            self.world.shown(self.lane, {self.unsaved.popleft()[1]})
        for parity in self.parities():
            self.send(parity, "mark", saved)
        self.answer_reads()

    def read(self, _rng):
        leased = self.world.now < self.lease_ends
        waits_for = set() if leased or not self.world.keeps("read-confirmed") else set(self.parities())
        read = (self.position, self.truth.writes, frozenset(self.world.saved[self.lane]), waits_for)
        self.reads.append(read)
        for parity in waits_for:
            self.send(parity, "confirm", read)
        self.answer_reads()

    def on_confirmed(self, parity, read):
        read[3].discard(parity)
        self.answer_reads()

    def answer_reads(self):
        waiting = []
        for read in self.reads:
            position, seen, saved_before, waits_for = read
            if waits_for or (position > self.stable and self.world.keeps("read-waits")):
                waiting.append(read)
                continue
            check(saved_before <= seen, "stale read")
            self.world.shown(self.lane, seen)
        self.reads = waiting

    def repair(self, rng):
        page = rng.randrange(PAGES)
        if self.present(page):
            for parity in self.parities():
                self.fold(parity, [page])

    def present(self, page):
        if self.pages[page] is None and (self.map.epoch, page) not in self.requested:
            self.requested.add((self.map.epoch, page))
            for parity in self.elders():
                self.send(parity, "decode", self.map.epoch, page)
        return self.pages[page] is not None

    def on_ask(self, parity, scratch):
        if not self.serving:  # set aside: left on the link, it would block the takeover's own replies
            return self.early_asks.append((parity, scratch))
        if parity in self.held or not self.world.keeps("answer-in-stream"):
            self.send(parity, "answer", scratch, self.pages[scratch.page])

    def on_residual(self, parity, scratch):
        page, me = scratch.page, self.lane
        if self.pages[page] is not None:
            return
        if scratch.epoch != self.map.epoch and self.world.keeps("one-epoch"):
            return
        if not scratch.absent:
            return self.install(page, div(scratch.value, coefficient(parity.lane, me)))
        other = min(scratch.absent)
        pair = self.residuals.setdefault((page, other), {})
        pair[parity.lane] = scratch.value
        if len(pair) == 2:
            g = coefficient(K + 1, other)
            self.install(page, div(mul(g, pair[K]) ^ pair[K + 1], g ^ coefficient(K + 1, me)))

    def install(self, page, value):
        check(value == self.truth.pages[page], "corrupt rebuild")
        self.pages[page] = value

    def whole(self):
        return self.serving and None not in self.pages


class Scratch:
    def __init__(self, requester, epoch, page, value, waits_for):
        self.requester, self.epoch, self.page, self.value = requester, epoch, page, value
        self.waits_for, self.absent = waits_for, set()


class Parity(Member):
    def __init__(self, world, lane, born):
        super().__init__(world, lane, born)
        self.pages, self.scratches = [0] * PAGES, []
        self.owner_born = [0] * K
        self.position = [None if born else 0] * K
        self.stable = [0] * K
        self.tail = [{} for _ in range(K)]  # position -> delta, until it is stable
        self.truths = [{0: Truth((0,) * PAGES, frozenset())} for _ in range(K)]
        self.folds, self.last_fold = set(), [0] * K

    def ready_for(self, message):
        return super().ready_for(message) and (message[0] != "decode" or message[1] <= self.map.epoch)

    def on_map(self):
        self.scratches = []

    def heeds(self, owner):
        if owner.born < self.owner_born[owner.lane]:
            return not self.world.keeps("fence")
        self.owner_born[owner.lane] = owner.born
        return True

    def apply(self, lane, delta):
        for page, xor in delta.items():
            change = mul(coefficient(self.lane, lane), xor)
            self.pages[page] ^= change
            for scratch in self.scratches:
                follows = self.world.keeps("scratch-follows") and lane in scratch.waits_for
                if scratch.page == page and (follows or not self.world.keeps("scratch-stops")):
                    scratch.value ^= change

    def on_fence(self, owner, epoch):
        self.send(owner, "fenced", epoch, self.position[owner.lane])

    def on_cut(self, owner, epoch, cut):
        lane = owner.lane
        while (self.position[lane] or 0) > cut and self.world.keeps("cut"):
            check(self.position[lane] in self.tail[lane], "cannot undo to the cut")
            self.apply(lane, self.tail[lane].pop(self.position[lane]))
            self.position[lane] -= 1
        self.position[lane] = cut
        self.send(owner, "cut_done", epoch, self.truths[lane].get(cut))

    def on_join(self, owner, position, truth):
        self.position[owner.lane], self.truths[owner.lane] = position, {position: truth}

    def on_fold(self, owner, page, value):
        self.apply(owner.lane, {page: value})
        self.folds.add((owner.lane, page))
        self.last_fold[owner.lane] = self.position[owner.lane]

    def on_delta(self, owner, delta, truth):
        lane = owner.lane
        self.position[lane] += 1
        self.apply(lane, delta)
        self.tail[lane][self.position[lane]], self.truths[lane][self.position[lane]] = delta, truth
        self.send(owner, "held", self.position[lane])

    def on_mark(self, owner, stable):
        lane = owner.lane
        self.stable[lane] = stable
        self.tail[lane] = {at: delta for at, delta in self.tail[lane].items() if at > stable}
        self.send(owner, "held", self.position[lane])

    def on_confirm(self, owner, read):
        self.send(owner, "confirmed", read)

    def on_decode(self, owner, epoch, page):
        if epoch != self.map.epoch:
            return
        scratch = Scratch(owner, epoch, page, self.pages[page], set(range(K)) - {owner.lane})
        self.scratches.append(scratch)
        for lane in sorted(scratch.waits_for):
            self.send(self.map.members[lane], "ask", scratch)

    def on_answer(self, owner, scratch, value):
        if scratch not in self.scratches:
            return
        scratch.waits_for.remove(owner.lane)
        if value is None:
            scratch.absent.add(owner.lane)
        else:
            scratch.value ^= mul(coefficient(self.lane, owner.lane), value)
        if not scratch.waits_for:
            self.scratches.remove(scratch)
            self.send(scratch.requester, "residual", scratch)

    def whole(self):
        settled = all(s >= f for s, f in zip(self.stable, self.last_fold))
        return not self.born or (len(self.folds) == K * PAGES and (settled or not self.world.keeps("whole-when-stable")))


class World:
    """The controller, the network, the faults and the checks."""

    def __init__(self, seed, dropped):
        self.rng, self.dropped = random.Random(seed), dropped
        self.lease_ticks = self.rng.choice([3, 10, 35])
        self.now, self.links, self.stalled = 0, {}, set()
        self.saved = [set() for _ in range(K)]
        self.everyone = [self.recruit(lane, 0) for lane in range(K + M)]
        self.map = Map(0, list(self.everyone))
        self.newest = self.everyone[:K]
        self.unfinished = set()
        for member in self.everyone:
            self.learn(member)

    def keeps(self, rule):
        return rule != self.dropped

    def recruit(self, lane, born):
        return (Data if lane < K else Parity)(self, lane, born)

    def shown(self, lane, writes):
        self.saved[lane] |= writes
        check(self.saved[lane] <= self.newest[lane].truth.writes, "saved write lost")

    def took_over(self, owner):
        if owner.born > self.newest[owner.lane].born:
            self.newest[owner.lane] = owner
            self.shown(owner.lane, set())

    def learn(self, member):
        if member in self.map.members and member.map is not self.map:
            member.map = self.map
            member.on_map()

    def fail(self, lane):
        if len(self.unfinished | {lane}) > M and self.keeps("evict-at-most-m"):
            return
        victim = self.map.members[lane]
        if self.rng.random() < 0.5:  # a crash; otherwise a false death
            victim.alive = False
            for (sender, _), link in self.links.items():
                for _ in range(self.rng.randint(0, len(link)) if sender is victim else 0):
                    link.pop()
        replaced = {lane}
        if lane < K and self.keeps("restart-parity"):
            replaced |= {p for p in self.unfinished if p >= K}
        self.map = Map(self.map.epoch + 1, list(self.map.members))
        for lane in sorted(replaced):
            self.map.members[lane] = self.recruit(lane, self.map.epoch)
            self.everyone.append(self.map.members[lane])
        self.unfinished |= replaced

    def deliver(self, lagging):
        """Moves a few messages on every link that is not lagging; tells whether any moved."""
        moved = False
        links = [item for item in self.links.items() if item[1]]
        self.rng.shuffle(links)
        for (sender, to), link in links:
            if lagging and ((sender, to) in self.stalled or self.rng.random() < 0.2):
                continue
            for _ in range(self.rng.randint(1, 4)):
                if not link or not to.alive or not to.ready_for(link[0]):
                    break
                kind, *arguments = link.popleft()
                moved = True
                if isinstance(to, Data) or to.heeds(sender):
                    getattr(to, "on_" + kind)(sender, *arguments)
        return moved

    def tick(self, calm):
        rng = self.rng
        self.now += 1
        for member in [m for m in self.everyone if m.alive]:
            if calm or rng.random() < 0.4:
                self.learn(member)
            if member.map is self.map and rng.random() < 0.1:
                member.lease_ends = self.now + self.lease_ticks
            if isinstance(member, Data) and member.serving and (calm or rng.random() < 0.4):
                (member.repair if calm else rng.choice([member.write, member.write, member.read, member.repair]))(rng)
        while self.deliver(lagging=not calm) and calm:
            pass
        self.unfinished -= {lane for lane in self.unfinished if self.map.members[lane].whole()}

    def run(self):
        fault_rate, stall_rate = self.rng.choice([0.02, 0.05, 0.15]), self.rng.choice([0.003, 0.01, 0.03])
        for _ in range(200):
            if self.rng.random() < fault_rate:
                self.fail(self.rng.choice(sorted(self.unfinished) + list(range(K + M))))
            for owner in self.map.members[:K]:  # a new owner's first writes are the delicate moment
                if owner.born and owner.unsaved and not owner.whole() and self.rng.random() < 0.2:
                    self.fail(owner.lane)
            for link in self.links:
                if self.rng.random() < (0.04 if link in self.stalled else stall_rate):
                    self.stalled ^= {link}
            self.tick(calm=False)
        for _ in range(60):
            self.tick(calm=True)
        check(not self.unfinished, "never repaired")
        data, parities = self.map.members[:K], self.map.members[K:]
        check(not any(owner.unsaved for owner in data), "write never acknowledged")
        for parity in parities:
            for page in range(PAGES):
                expected = 0
                for owner in data:
                    expected ^= mul(coefficient(parity.lane, owner.lane), owner.pages[page])
                check(parity.pages[page] == expected, "torn stripe")
        return self.map.epoch


def trial(job):
    try:
        return World(*job).run(), None
    except Violation as violation:
        return 0, f"{violation} (seed {job[0]})"


def main(runs):
    as_expected = True
    for dropped in [None, *RULES]:
        evictions, found = 0, None
        with Pool(len(os.sched_getaffinity(0))) as pool:
            for epochs, found in pool.imap(trial, ((seed, dropped) for seed in range(runs)), 20):
                evictions += epochs
                if found:
                    break
        print(f"{'without ' + dropped if dropped else 'all rules':28} {found or f'no violation in {runs} runs, {evictions} evictions'}", flush=True)
        as_expected &= bool(found) == bool(dropped)
    return 0 if as_expected else 1


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if len(sys.argv) > 1 else 20000))
