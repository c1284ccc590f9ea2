#!/usr/bin/env python3
"""Runs a cluster on separate machines through failures, and keeps what its clients saw.

Give every machine of the plan the same command, with its own name. They wait for each other before each step.

    machines.py PLAN.json NAME STEP...

    up                     start etcd, the controllers and the servers, and wait for `protected`
    links                  measure plain TCP, with each server sending to the next
    load, verify           write every key, or read every key back
    RUN,SECONDS[,FAULT...] offer the load for that long, and keep a record under the name RUN
    down                   stop everything, and free the memory

A fault is SECOND:KIND:SERVER[:SECONDS]. SERVER is an index, and KIND is one of the `fault_` methods below.
`stripewell` and `etcd` must be on the PATH, and STRIPEWELL_SECRET and STRIPEWELL_PASSWORD set.
machines_plan.json is a plan, and machines_report.py reads the records.
"""

import gzip
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

CONTROLLER_PORT, BARRIER_PORT, BATON_PORT, LINK_PORT = 6999, 6990, 6991, 6992
BARRIER_TIMEOUT_S = 100
LINK_TEST_S = 3


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def dial(host, port, timeout_s):
    deadline = time.time() + timeout_s
    while True:
        try:
            return socket.create_connection((host, port), timeout_s)
        except OSError:
            if time.time() > deadline:
                raise
            time.sleep(0.1)


def stat_fields(pid):
    """What follows the name in /proc/PID/stat, or nothing once the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []
    return [] if fields[0] == "Z" else fields


def send_signal(pids, number):
    for pid in filter(stat_fields, pids):
        os.kill(pid, number)


class Machine:
    def __init__(self, plan, name):
        self.plan, self.name = plan, name
        self.servers, self.loaders, self.controllers = plan["servers"], plan["loaders"], plan["controllers"]
        self.home, self.records, self.state = (
            Path(os.path.expandvars(plan[it])) / name for it in ("home", "records", "state")
        )
        for directory in (self.home, self.records):
            directory.mkdir(parents=True, exist_ok=True)
        self.controller_flag = "--controller " + ",".join(f"{it}:{CONTROLLER_PORT}" for it in self.controllers)
        # Machines named 127.0.0.N can share a host, for a rehearsal.
        self.address = name if name.startswith("127.") else "0.0.0.0"
        self.is_first_controller = name == self.controllers[0]
        self.events, self.pods = [], {}

    # Processes.

    def spawn(self, role, command):
        with open(self.home / f"{role}.log", "a") as log:
            child = subprocess.Popen(
                f"ulimit -n $(ulimit -Hn); exec {command}",
                shell=True, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
            )
        (self.home / f"{role}.pid").write_text(str(child.pid))

    def pid(self, role="stripewell"):
        return int((self.home / f"{role}.pid").read_text())

    def node_pids(self):
        parent = [str(self.pid())]
        return [int(it) for it in os.listdir("/proc") if it.isdigit() and stat_fields(it)[1:2] == parent]

    def start_server(self):
        me, rack = self.name, self.servers.index(self.name) % self.plan["racks"]
        self.spawn(
            "stripewell",
            f"stripewell server --nodes {self.plan['nodes']} --total-memory {self.plan['memory']} "
            f"--listen {self.address}:7000 --peer-listen {self.address}:7100 --advertise-host {me} --state-dir {self.state} "
            f"-- {self.controller_flag} --host {me} --rack r{rack}",
        )

    def start_controller(self):
        me = self.name
        members = ",".join(f"{it}=http://{it}:2380" for it in self.controllers)
        self.spawn(
            "etcd",
            f"etcd --name {me} --data-dir {self.home}/etcd --initial-cluster {members} "
            f"--listen-peer-urls http://{self.address}:2380 --initial-advertise-peer-urls http://{me}:2380 "
            f"--listen-client-urls http://{self.address}:2379 --advertise-client-urls http://{me}:2379",
        )
        etcd = ",".join(f"http://{it}:2379" for it in self.controllers)
        nodes = self.plan["nodes"] * len(self.servers)
        self.spawn("stripewell", f"stripewell controller --listen {self.address}:{CONTROLLER_PORT} --etcd {etcd} --nodes {nodes}")

    def status(self, flags="--all"):
        command = f"stripewell status {self.controller_flag} --json {flags}"
        printed = subprocess.run(command.split(), capture_output=True, text=True).stdout
        return json.loads(printed) if printed else None

    def bench(self, flags, record):
        """Runs the benchmark on this loader's own keys, and returns its report."""
        index = self.loaders.index(self.name)
        seeds = ",".join(f"{self.servers[(index + it) % len(self.servers)]}:7000" for it in range(3))
        command = (
            f"stripewell bench --at {seeds} --prefix i{index}: --keys {self.plan['keys'] // len(self.loaders)} "
            f"--connections {self.plan['connections']} --expiry 24h --json {flags}"
        )
        outcome = subprocess.run(f"ulimit -n $(ulimit -Hn); exec {command}", shell=True, capture_output=True, text=True)
        record["complaints"] = outcome.stderr[-2000:]
        record["bench"] = json.loads(outcome.stdout)["phases"][0] if outcome.stdout else None

    # Working together.

    def barrier(self):
        """Waits for the other machines, and returns the moment at which all are to begin."""
        if not self.is_first_controller:
            with dial(self.controllers[0], BARRIER_PORT, 600) as connection:
                connection.settimeout(600)
                start, self.pods = json.load(connection.makefile())
            return start
        others, arrived = len({*self.servers, *self.loaders, *self.controllers}) - 1, []
        with socket.create_server(("", BARRIER_PORT), backlog=others) as listener:
            listener.settimeout(self.plan.get("barrier_timeout_s", BARRIER_TIMEOUT_S))
            try:
                while len(arrived) < others:
                    arrived.append(listener.accept()[0])
            except TimeoutError:
                print(f"going on without {others - len(arrived)} machines")
        start = time.time() + 3
        for connection in arrived:
            connection.sendall(json.dumps([start, self.pods]).encode())
            connection.close()
        return start

    def keep(self, name, record):
        with gzip.open(self.records / f"{name}.json.gz", "wt") as file:
            json.dump({"machine": self.name, **record}, file)

    # Steps.

    def step_up(self, start):
        if self.name in self.servers:
            self.state.mkdir(parents=True, exist_ok=True, mode=0o700)
            self.start_server()
        if self.name in self.controllers:
            self.start_controller()
        while self.is_first_controller:
            status = self.status()
            if status and status["health"] == "protected":
                self.pods = {node["host"]: node["pod"] for node in status["nodes"]}
                return print(f"protected after {time.time() - start + 3:.1f} s")
            assert time.time() < start + BARRIER_TIMEOUT_S, status and status["summary"]
            time.sleep(0.5)

    def step_down(self, _start):
        if self.name in self.servers:
            send_signal([self.pid(), *self.node_pids()], signal.SIGKILL)
            shutil.rmtree(self.state, ignore_errors=True)
        if self.name in self.controllers:
            send_signal([self.pid(), self.pid("etcd")], signal.SIGKILL)
            shutil.rmtree(self.home / "etcd", ignore_errors=True)

    def step_links(self, start):
        if self.name not in self.servers:
            return

        def send():
            sleep_until(start)
            following = self.servers[(self.servers.index(self.name) + 1) % len(self.servers)]
            with dial(following, LINK_PORT, 10) as connection:
                while time.time() < start + LINK_TEST_S:
                    connection.sendall(bytes(1 << 20))

        with socket.create_server((self.address, LINK_PORT)) as listener:
            threading.Thread(target=send).start()
            connection, room, received = listener.accept()[0], bytearray(1 << 20), 0
            while length := connection.recv_into(room):
                received += length
        self.keep("links", {"bytes_per_s": received / (time.time() - start)})

    def step_load(self, _start, phase="load"):
        if self.name not in self.loaders:
            return
        # A phase ends at the first request that it gives up, and each key that it left out would later seem lost.
        flags = f"--phases {phase} --threads {self.plan['load_threads']} --timeout 30s --give-up-after 10m"
        record = {}
        self.bench(flags + " --loaded" * (phase == "verify"), record)
        assert record["bench"], record["complaints"]
        del record["bench"]["timeline"]
        self.keep(phase, record)
        assert not record["bench"]["total"]["unanswered"], f"the {phase} is incomplete"

    def step_verify(self, start):
        self.step_load(start, "verify")

    def run(self, start, name, seconds, *faults):
        seconds, self.events = int(seconds), []
        record = {"start": start, "events": self.events, "samples": [], "statuses": []}
        log = self.home / "stripewell.log"
        log_length = log.stat().st_size if log.exists() else 0
        jobs = [lambda fault=fault: self.inject(start, *fault.split(":")) for fault in faults]
        if self.name in self.loaders:
            rate = self.plan["rate"] * len(self.servers) // len(self.loaders)
            flags = f"--phases run --loaded --threads 1 --rate {rate} --start-at {int(start * 1000)} --duration {seconds}s"
            jobs.append(lambda: self.bench(flags, record))
        if self.is_first_controller:
            jobs.append(lambda: self.watch(start + seconds, record["statuses"]))
        threads = [threading.Thread(target=job, daemon=True) for job in jobs]
        for thread in threads:
            thread.start()
        for second in range(seconds + 1):
            sleep_until(start + second)
            record["samples"].append(self.sample())
        for thread in threads:
            thread.join(max(0, start + seconds + 20 - time.time()))
        if log.exists():
            record["log"] = log.read_bytes()[log_length:][:1_000_000].decode(errors="replace")
        self.keep(name, record)

    def sample(self):
        """Counters of this machine: ticks by kind, its nodes' ticks, and bytes sent."""
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        pids = self.node_pids() if self.name in self.servers else []
        nodes = {pid: sum(map(int, stat_fields(pid)[11:13])) for pid in pids}
        devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        return {"ticks": ticks, "nodes": nodes, "sent": max((int(it[9]) for it in devices if it[0] != "lo"), default=0)}

    def watch(self, end, statuses):
        while time.time() < end:
            if status := self.status(flags=""):
                kept = {it: status[it] for it in ("build", "health", "slack", "summary", "warnings", "repair", "memory")}
                statuses.append({"time": time.time(), **kept})
            time.sleep(1)

    # Faults.

    def inject(self, start, second, kind, server, *seconds):
        victim = self.servers[int(server)]
        if kind == "roll" and self.name in self.servers:
            self.fault_roll(start + float(second), [it for it in self.servers if self.pods[it] == self.pods[victim]])
        elif self.name == victim:
            sleep_until(start + float(second))
            getattr(self, f"fault_{kind}")(*map(float, seconds))

    def note(self, what):
        self.events.append([time.time(), what])

    def strike(self, what, pids, number):
        self.note(what)
        send_signal(pids, number)
        return pids

    def fault_kill(self):
        """`kill -9` of every node, which `server` then restarts."""
        self.strike("kill", self.node_pids(), signal.SIGKILL)

    def fault_pause(self, seconds):
        pids = self.strike("pause", self.node_pids(), signal.SIGSTOP)
        time.sleep(seconds)
        self.strike("back", pids, signal.SIGCONT)

    def fault_death(self):
        """A pause with no end, so that no port closes."""
        self.strike("death", self.node_pids(), signal.SIGSTOP)

    def fault_crash(self, seconds):
        """`kill -9` of `server` too, which is started again later."""
        self.strike("crash", [self.pid(), *self.node_pids()], signal.SIGKILL)
        time.sleep(seconds)
        self.note("back")
        self.start_server()

    def fault_replace(self):
        """Puts an empty server in the place of a dead one."""
        self.strike("replace", [self.pid(), *self.node_pids()], signal.SIGKILL)
        time.sleep(2)
        for directory in self.state.iterdir():
            shutil.rmtree(directory)
        self.start_server()

    def fault_restart(self):
        """What deploy/rolling-restart.sh does for one host."""
        nodes = ",".join(f"{self.name}:{7000 + it}" for it in range(self.plan["nodes"]))
        check = f"stripewell safe-to-stop {self.controller_flag} --wait 60 {nodes}".split()
        subprocess.run(check, check=True, capture_output=True)
        (pid,) = self.strike("restart", [self.pid()], signal.SIGTERM)
        while stat_fields(pid):
            time.sleep(0.002)
        self.start_server()
        subprocess.run(check, check=True, capture_output=True)
        self.note("safe")

    def fault_roll(self, start, pod):
        """Restarts the hosts of a pod in turn. Each connects to the next once it has finished."""
        if self.name not in pod:
            return
        turn = pod.index(self.name)
        with socket.create_server((self.address, BATON_PORT)) as listener:
            listener.accept()[0].close() if turn else sleep_until(start)
        self.fault_restart()
        for following in pod[turn + 1 : turn + 2]:
            dial(following, BATON_PORT, 10).close()


def main(plan, name, *steps):
    machine = Machine(json.loads(Path(plan).read_text()), name)
    if machine.is_first_controller and steps[0] != "up" and (status := machine.status()):
        machine.pods = {node["host"]: node["pod"] for node in status["nodes"]}
    for step in steps:
        start = machine.barrier()
        machine.run(start, *step.split(",")) if "," in step else getattr(machine, f"step_{step}")(start)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
