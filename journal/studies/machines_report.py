#!/usr/bin/env python3
"""Sums up the records of machines.py. Needs `pip install hdrhistogram`.

    machines_report.py PLAN.json RECORDS RUN [TO]

With TO, it also writes TO-seconds.csv, TO-machines.csv and TO-controllers.log, in which machines are named by role.
"""

import csv
import gzip
import json
import re
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path

from hdrh.histogram import HdrHistogram

FAULTS = ("kill", "pause", "death", "crash", "replace", "restart")
TICKS_PER_S, MIB = 100, 1 << 20


def read_records(directory, name):
    return [json.load(gzip.open(path)) for path in sorted(Path(directory).rglob(f"{name}.json.gz"))]


class Requests:
    """What the clients saw in some span of time."""

    def __init__(self):
        self.latencies = {"reads": None, "writes": None}
        self.errors, self.longest_ms, self.wrong, self.unanswered = Counter(), 0, 0, 0

    @classmethod
    def of(cls, step):
        requests = cls()
        requests.latencies = {kind: HdrHistogram.decode(step[kind]["histogram"]) for kind in requests.latencies}
        requests.errors, requests.wrong, requests.unanswered = Counter(step["errors"]), step["wrong"], step["unanswered"]
        requests.longest_ms = max(step["read_outage_ms"], step["write_outage_ms"])
        return requests

    def add(self, other):
        for kind, theirs in other.latencies.items():
            if theirs and theirs.total_count:
                self.latencies[kind] = self.latencies[kind] or HdrHistogram(theirs.lowest_trackable_value, 10**12, 2)
                self.latencies[kind].add(theirs)
        self.errors += other.errors
        self.longest_ms = max(self.longest_ms, other.longest_ms)
        self.wrong += other.wrong
        self.unanswered += other.unanswered

    def count(self, kind):
        return self.latencies[kind].total_count if self.latencies[kind] else 0

    def ms(self, kind, percentile):
        return round(self.latencies[kind].get_value_at_percentile(percentile) / 1e6, 1) if self.count(kind) else 0

    def retries(self):
        return " ".join(f"{kind}={count}" for kind, count in sorted(self.errors.items()))


class Run:
    def __init__(self, plan, records):
        self.plan, self.records, self.start = plan, records, records[0]["start"]
        self.length = len(records[0]["samples"]) - 1
        self.seconds = [Requests() for _ in range(self.length + 20)]
        for bench in filter(None, (it.get("bench") for it in records)):
            for second, step in enumerate(bench["timeline"], round(bench["started_unix_ms"] / 1e3 - self.start)):
                self.seconds[min(second, len(self.seconds) - 1)].add(Requests.of(step))
        self.events = sorted((at - self.start, what, it["machine"]) for it in records for at, what in it["events"])
        self.statuses = [status for it in records for status in it["statuses"]]
        self.log = sorted(
            (datetime.fromisoformat(line.split()[0]).timestamp() - self.start, it["machine"], line.split(None, 1)[1])
            for it in records if it["machine"] in plan["controllers"]
            for line in it["log"].splitlines() if re.match(r"\d{4}-", line)
        )

    def between(self, first, end):
        total = Requests()
        for requests in self.seconds[max(0, int(first)) : int(end)]:
            total.add(requests)
        return total

    def use(self, record, first, end):
        """Cores taken by a machine's nodes, by all of it and by its hypervisor, and the MiB/s that it sent."""
        before, after = record["samples"][first], record["samples"][end]
        ticks = [now - then for then, now in zip(before["ticks"], after["ticks"])]
        nodes = sum(now - before["nodes"].get(pid, 0) for pid, now in after["nodes"].items())
        cores = [nodes, sum(ticks[:3] + ticks[5:7]), ticks[7]]
        amounts = [it / TICKS_PER_S for it in cores] + [(after["sent"] - before["sent"]) / MIB]
        return [round(it / (end - first), 2) for it in amounts]

    def mean_use(self, first, end):
        rows = [self.use(it, first, end) for it in self.records if it["machine"] in self.plan["servers"]]
        return [round(sum(column) / len(rows), 2) for column in zip(*rows)]

    def print_summary(self):
        faults = [it for it in self.events if it[1] in FAULTS]
        calm_end = int(faults[0][0]) if faults else self.length
        calm = self.between(min(3, calm_end - 1), calm_end)
        calm_ms = calm.ms("reads", 99)
        print(f"calm: read p50/p99 {calm.ms('reads', 50)}/{calm_ms} ms, write {calm.ms('writes', 50)}/{calm.ms('writes', 99)} ms;",
              "a server's node cores, all cores, stolen, MiB/s:", *self.mean_use(1, calm_end))
        for (at, what, host), end in zip(faults, [it[0] for it in faults[1:]] + [self.length + 20]):
            protected = [when - at for when, _, line in self.log if "protected again" in line and at <= when < end]
            whole, first = self.between(at, max(end, at + 1)), self.between(at, min(max(end, at + 1), at + 10))
            text = f"{at:6.1f} s {what} {host}: longest wait {whole.longest_ms:.0f} ms, read p99 {first.ms('reads', 99) / calm_ms:.1f}x"
            if protected and protected[-1] > 12:
                text += f", then {self.between(at + 10, at + protected[-1]).ms('reads', 99) / calm_ms:.1f}x"
            print(text + (f", protected after {protected[-1]:.2f} s" if protected else ""), whole.retries())
        struck = {host for _, _, host in self.events}
        for at, _, line in self.log:
            blamed = re.search(r"(\S+):\d+ is (slow|silent|dead|cut off)", line)
            if blamed and (blamed[1] not in struck or blamed[2] == "slow"):
                print(f"{at:6.1f} s blamed: {line}")
        whole = self.between(0, len(self.seconds))
        print(f"{whole.count('reads')} reads and {whole.count('writes')} writes in {self.length} s:",
              f"{whole.wrong} wrong, {whole.unanswered} unanswered, from {sum(bool(it.get('bench')) for it in self.records)} loaders")

    def write(self, prefix):
        names = {name: f"{role[:-1]}{index}" for role in ("loaders", "controllers", "servers") for index, name in enumerate(self.plan[role])}
        rename = lambda text: re.sub(r"[\w.]+", lambda word: names.get(word[0], word[0]), text)
        with open(f"{prefix}-seconds.csv", "w") as file:
            rows = csv.writer(file, lineterminator="\n")
            rows.writerow("second reads writes read_p50_ms read_p99_ms write_p50_ms write_p99_ms longest_ms wrong unanswered "
                          "node_cores machine_cores stolen_cores sent_mib health mib_to_repair retries events".split())
            for second, it in enumerate(self.seconds[: self.length]):
                status = min(self.statuses, key=lambda status: abs(status["time"] - self.start - second - 0.5))
                events = " ".join(f"{what}:{names[host]}@{at:.2f}" for at, what, host in self.events if int(at) == second)
                rows.writerow([second, it.count("reads"), it.count("writes"), *(it.ms(kind, p) for kind in it.latencies for p in (50, 99)),
                               round(it.longest_ms), it.wrong, it.unanswered, *self.mean_use(second, second + 1),
                               status["health"], status["repair"]["pending_bytes"] // MIB, it.retries(), events])
        with open(f"{prefix}-machines.csv", "w") as file:
            rows = csv.writer(file, lineterminator="\n")
            rows.writerow("machine node_cores machine_cores stolen_cores sent_mib_per_s reads writes read_p99_ms write_p99_ms longest_ms wrong unanswered".split())
            for record in self.records:
                it = Requests.of(record["bench"]["total"]) if record.get("bench") else Requests()
                rows.writerow([names[record["machine"]], *self.use(record, 0, self.length), it.count("reads"), it.count("writes"),
                               it.ms("reads", 99), it.ms("writes", 99), round(it.longest_ms), it.wrong, it.unanswered])
        Path(f"{prefix}-controllers.log").write_text("".join(rename(f"{at:7.2f} {name} {line}\n") for at, name, line in self.log))


def main(plan, directory, name, prefix=None):
    run = Run(json.loads(Path(plan).read_text()), read_records(directory, name))
    if links := sorted(it["bytes_per_s"] / MIB for it in read_records(directory, "links")):
        print(f"links: {links[len(links) // 2]:.0f} MiB/s ({links[0]:.0f} to {links[-1]:.0f})")
    memory = run.statuses[0]["memory"]
    print(f"{run.statuses[0]['build']}: {memory['raw'] / 2**30:.1f} GiB raw in {memory['resident'] / 2**30:.1f} GiB")
    run.print_summary()
    for phase in ("load", "verify"):
        totals = [it["bench"]["total"] for it in read_records(directory, phase) if it["bench"]]
        print(f"{phase}: {len(totals)} loaders,", ", ".join(f"{sum(it[key] for it in totals)} {key}" for key in ("found", "wrong", "unanswered")))
    if prefix:
        run.write(prefix)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
