"""Stands in for the kubelets of several machines, where no container engine can run.

Each pod gets a network namespace with a new address, and its volumes in a mount namespace. Its containers are
this machine's own programs, run as the pod's user. Names resolve through a shared /etc/hosts.
"""

import base64
import json
import os
import re
import shlex
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Object = dict[str, Any]
LOCALHOST = "127.0.0.1 localhost\n"


def run(command: str, text: str | None = None) -> str:
    done = subprocess.run(shlex.split(command), input=text, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def get(what: str) -> Object:
    found: Object = json.loads(run(f"kubectl get {what} --output json"))
    return found


@dataclass
class RunningPod:
    name: str
    domain: str
    address: str
    process: subprocess.Popen[bytes]
    environment: dict[str, str]
    is_ready: bool | None = None
    is_stopping: bool = False


class Kubelet:
    def __init__(self, home: Path, binary: Path) -> None:
        self.home, self.binary, self.started = home, binary, 0
        self.pods: dict[str, RunningPod] = {}
        self.hosts = home / "hosts"
        self.hosts.write_text(LOCALHOST)
        run("ip link add pods up type bridge")
        run("ip address add 10.77.0.1/16 dev pods")
        run(f"mount --bind {self.hosts} /etc/hosts")

    def step(self) -> None:
        for pod in get("pods")["items"]:
            uid, running = pod["metadata"]["uid"], self.pods.get(pod["metadata"]["uid"])
            if "deletionTimestamp" in pod["metadata"]:
                if running and running.process.poll() is None:
                    if not running.is_stopping:
                        running.process.terminate()
                    running.is_stopping = True
                    continue
                self.pods.pop(uid, None)
                run(f"kubectl delete pod {pod['metadata']['name']} --force --ignore-not-found --wait=false")
            elif running:
                self.probe(pod, running)
            elif "nodeName" in pod["spec"]:
                self.pods[uid] = self.start(pod)
                names = (f"{it.address} {it.name}.{it.domain} {it.domain}\n" for it in self.pods.values())
                self.hosts.write_text(LOCALHOST + "".join(names))

    def execute(self, name: str, command: str) -> str:
        """As `kubectl exec` does."""
        pod = next(it for it in self.pods.values() if it.name == name)
        settings = shlex.join(f"{key}={value}" for key, value in pod.environment.items())
        return run(f"nsenter --target {pod.process.pid} --mount --net -S 999 -G 999 env {settings} {command}")

    def start(self, pod: Object) -> RunningPod:
        self.started += 1
        name, spec, [container] = pod["metadata"]["name"], pod["spec"], pod["spec"]["containers"]
        address, link = f"10.77.1.{self.started}", f"pod{self.started}"
        environment = {it["name"]: it.get("value") or field(pod, it["valueFrom"]) for it in container["env"]}
        environment["PATH"] = f"{self.binary.parent}:{os.environ['PATH']}"
        args = [re.sub(r"\$\((\w+)\)", lambda it: environment[it[1]], word) for word in container["args"]]
        volumes = {volume["name"]: self.prepare(volume, pod) for volume in spec["volumes"]}
        mounts = [(it["mountPath"], volumes[it["name"]]) for it in container["volumeMounts"]]
        script = [
            f"ip link add eth0 up type veth peer {link} netns {os.getpid()}",
            f"nsenter --target {os.getpid()} --net ip link set {link} up master pods",
            f"ip link set lo up; ip address add {address}/16 dev eth0; hostname {name}",
            *(f"mount --bind {source} {path}" for path, source in mounts),
            *(shlex.join(it["command"]) for it in spec.get("initContainers", [])),
            f"exec setpriv --reuid 999 --regid 999 --clear-groups stripewell {shlex.join(args)}",
        ]
        with (self.home / f"{name}.log").open("a") as log:
            command = ["unshare", "--net", "--mount", "--uts", "sh", "-ec", "\n".join(script)]
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        return RunningPod(name, f"{spec['subdomain']}.default.svc.cluster.local", address, process, environment)

    def prepare(self, volume: Object, pod: Object) -> Path:
        """Makes the volume's folder, with the owners and modes that a kubelet gives it."""
        if "hostPath" in volume:
            folder = self.home / pod["spec"]["nodeName"] / volume["hostPath"]["path"].lstrip("/")
            folder.mkdir(parents=True, exist_ok=True)
            return Path(folder)
        is_claimed = "persistentVolumeClaim" in volume
        folder = self.home / (volume["persistentVolumeClaim"]["claimName"] if is_claimed else pod["metadata"]["uid"])
        folder.mkdir(exist_ok=True)
        os.chown(folder, 0, 999)
        folder.chmod(0o2775 if is_claimed else 0o3777)
        for source in volume.get("projected", {}).get("sources", []):
            [(kind, reference)] = source.items()
            for key, text in get(f"{kind} {reference['name']}")["data"].items():
                (folder / key).write_bytes(base64.b64decode(text) if kind == "secret" else text.encode())
                (folder / key).chmod(volume["projected"]["defaultMode"])
        return Path(folder)

    def probe(self, pod: Object, running: RunningPod) -> None:
        if running.process.poll() is not None:
            raise RuntimeError((self.home / f"{running.name}.log").read_text()[-2000:])
        probe = pod["spec"]["containers"][0]["readinessProbe"]["httpGet"]
        try:
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            direct.open(f"http://{running.address}:{probe['port']}{probe['path']}", timeout=1).close()
            is_ready = True
        except OSError:
            is_ready = False
        if is_ready != running.is_ready:
            running.is_ready = is_ready
            status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
            run(f"kubectl patch pod {running.name} --subresource status --patch '{json.dumps({'status': status})}'")


def field(pod: Object, source: Object) -> str:
    path = source["fieldRef"]["fieldPath"]
    if label := re.fullmatch(r"metadata\.labels\['(.*)'\]", path):
        return str(pod["metadata"]["labels"].get(label[1], ""))
    part, name = path.split(".")
    return str(pod[part][name])
