"""Installs the Helm chart on a real control plane, and puts the cluster through updates and restarts.

    unshare --net --mount --pid --fork --kill-child --mount-proc python3 deploy/helm/trial/trial.py STRIPEWELL

It needs root, and helm, kubectl, etcd and Kubernetes' API server, scheduler and controller manager on the PATH.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from kubelet import Kubelet, Object, get, run

HOME = Path("/mnt")
CHART = Path(__file__).parents[1] / "stripewell"
SERVERS = 9
SETTINGS = "usersSecret=users,serviceAccountName=backups,priorityClassName=store,imagePullSecrets={registry}"
UPGRADE = f"helm upgrade game {CHART} --set {SETTINGS}"
BENCH = "stripewell bench --at game-server.default.svc.cluster.local:7000 --keys 20000 --threads 1"


def start_control_plane() -> None:
    run("ip link set lo up")
    (HOME / "tokens").write_text("token,admin,admin,system:masters\n")
    run(f"openssl genrsa -out {HOME}/accounts.key 2048")
    os.environ["KUBECONFIG"] = f"{HOME}/kubeconfig"
    for words in [
        "set-cluster trial --server https://127.0.0.1:6443 --insecure-skip-tls-verify",
        "set-credentials admin --token token",
        "set-context trial --cluster trial --user admin",
        "use-context trial",
    ]:
        run(f"kubectl config {words}")
    common = f"--kubeconfig {HOME}/kubeconfig --leader-elect=false --secure-port 0"
    for command in [
        f"etcd --data-dir {HOME}/etcd",
        f"kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 10.77.0.1 --cert-dir {HOME}/api"
        f" --token-auth-file {HOME}/tokens --service-account-issuer trial --service-account-key-file"
        f" {HOME}/accounts.key --service-account-signing-key-file {HOME}/accounts.key"
        " --disable-admission-plugins TaintNodesByCondition --feature-gates PodTopologyLabelsAdmission=true",
        f"kube-controller-manager {common} --controllers *,-nodelifecycle",
        f"kube-scheduler {common}",
    ]:
        with (HOME / f"{command.split()[0]}.log").open("w") as log:
            subprocess.Popen(command.split(), stdout=log, stderr=log)
        if command.startswith("kube-apiserver"):
            wait_for("the API server", lambda: succeeds("kubectl get --raw /readyz"))


def add_machines() -> None:
    room = {"cpu": "8", "memory": "64Gi", "pods": "10"}
    objects: list[Object] = []
    for number in range(SERVERS):
        labels = {"kubernetes.io/hostname": f"machine{number}", "topology.kubernetes.io/zone": f"zone{number % 3}"}
        metadata = {"name": f"machine{number}", "labels": labels}
        objects.append({"kind": "Node", "metadata": metadata, "status": {"capacity": room, "allocatable": room}})
    disk = {"capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/disk"}}
    objects.append({"kind": "PersistentVolume", "metadata": {"name": "disk"}, "spec": disk})
    run("kubectl create --filename -", "\n".join(json.dumps({"apiVersion": "v1", **it}) for it in objects))


def succeeds(command: str) -> bool:
    return subprocess.run(command.split(), capture_output=True, check=False).returncode == 0


def wait_for(what: str, is_done: Callable[[], bool], kubelet: Kubelet | None = None) -> None:
    began = time.monotonic()
    while not is_done():
        if time.monotonic() > began + 120:
            logs = (f"{log.name}:\n{log.read_text()[-600:]}" for log in sorted(HOME.glob("*.log")))
            sys.exit("\n".join([*logs, f"gave up on {what}"]))
        if kubelet:
            kubelet.step()
        time.sleep(0.2)
    print(f"{what}: {time.monotonic() - began:.0f} s", flush=True)


def is_rolled_out() -> bool:
    servers = get("statefulset game-server")
    status = servers["status"]
    is_current = status.get("observedGeneration") == servers["metadata"]["generation"]
    return bool(is_current and status.get("updatedReplicas") == status.get("readyReplicas") == SERVERS)


def check_keys(kubelet: Kubelet) -> None:
    verify = f"{BENCH} --password-file /etc/stripewell/password --phases verify --loaded"
    print(kubelet.execute("game-controller-0", verify).splitlines()[-1])


def check_settings(kubelet: Kubelet) -> None:
    spec = get("pod game-server-0")["spec"]
    assert (spec["serviceAccountName"], spec["priority"]) == ("backups", 1000)
    assert spec["imagePullSecrets"] == [{"name": "registry"}]
    address = next(it.address for it in kubelet.pods.values() if it.name == "game-server-0")
    with socket.create_connection((address, 7000), 5) as client:
        client.sendall(b"AUTH shop sesame\r\n")
        assert client.recv(100) == b"+OK\r\n", "the user of `usersSecret` cannot log in"


def restart_together(kubelet: Kubelet, names: list[str], while_stopped: str = "true") -> None:
    old_pods = {uid for uid, pod in kubelet.pods.items() if pod.name in names}
    run(f"kubectl delete pods {' '.join(names)} --wait=false")

    def have_stopped() -> bool:
        return not old_pods & set(kubelet.pods)

    wait_for(f"{', '.join(names)} to stop", have_stopped, kubelet)
    run(while_stopped)
    wait_for("them to start", lambda: sum(it.is_ready is not None for it in kubelet.pods.values()) > SERVERS, kubelet)


def update_during_a_rebuild(kubelet: Kubelet) -> None:
    """Servers that start during a rebuild are not ready. The chart refuses an update then."""
    kubelet.execute("game-controller-0", "stripewell set repair-rate 1KiB")
    machine = get("pod game-server-0")["spec"]["nodeName"]
    restart_together(kubelet, ["game-server-0"], while_stopped=f"rm -r {HOME}/{machine}")
    for name in ["game-server-1", "game-server-2"]:
        restart_together(kubelet, [name])
    assert get("statefulset game-server")["status"]["readyReplicas"] == SERVERS - 3
    assert not succeeds(f"{UPGRADE},image=stripewell:3")
    assert succeeds(f"{UPGRADE},image=stripewell:3,servers.updateWhileUnready=true --dry-run=server")
    assert succeeds(f"{UPGRADE},image=stripewell:2"), "this restarts no server"

    # Kubernetes 1.37 does this to them, if nothing refuses the update.
    restart_together(kubelet, ["game-server-0", "game-server-1", "game-server-2"])
    kubelet.execute("game-controller-0", "stripewell set repair-rate 1GiB")
    wait_for("the rebuild", is_rolled_out, kubelet)
    check_keys(kubelet)


def main() -> None:
    run(f"mount -t tmpfs -o mode=755 trial {HOME}")
    # The containers' mount points are made in private copies of these folders.
    for index, folder in enumerate(["/etc", "/var/lib", "/run"]):
        upper, work = HOME / f"upper{index}", HOME / f"work{index}"
        run(f"mkdir {upper} {work}")
        run(f"mount -t overlay -o lowerdir={folder},upperdir={upper},workdir={work} trial {folder}")
        Path(folder, "stripewell").mkdir(exist_ok=True)
    kubelet = Kubelet(HOME, Path(shutil.copy(sys.argv[1], HOME / "stripewell")))
    start_control_plane()
    add_machines()
    secrets = " ".join(f"--from-literal {name}={os.urandom(32).hex()}" for name in ["secret", "password"])
    run(f"kubectl create secret generic stripewell {secrets}")

    (HOME / "users.acl").write_text("user shop on >sesame ~cart:* +@all\n")
    run(f"kubectl create secret generic users --from-file {HOME}/users.acl")
    run("kubectl create serviceaccount backups")
    run("kubectl create priorityclass store --value 1000")

    run(f"helm install game {CHART} --set {SETTINGS},image=stripewell:1")
    wait_for(
        "every pod to start", lambda: sum(it.is_ready is not None for it in kubelet.pods.values()) > SERVERS, kubelet
    )
    print(kubelet.execute("game-controller-0", f"stripewell init --nodes {SERVERS} --wait 60"))
    wait_for("every server to be ready", is_rolled_out, kubelet)
    nodes = json.loads(kubelet.execute("game-controller-0", "stripewell status --json"))["nodes"]
    assert {(it["host"], it["rack"]) for it in nodes} == {(f"machine{n}", f"zone{n % 3}") for n in range(SERVERS)}
    kubelet.execute("game-controller-0", f"{BENCH} --password-file /etc/stripewell/password --phases load")

    check_settings(kubelet)

    run(f"{UPGRADE},image=stripewell:2")
    wait_for("a rolling update", is_rolled_out, kubelet)
    check_keys(kubelet)

    assert not succeeds(f"{UPGRADE},image=stripewell:2,servers.count=6")
    update_during_a_rebuild(kubelet)

    def evict(name: str) -> bool:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        (HOME / "eviction").write_text(json.dumps(eviction))
        return succeeds(f"kubectl create --raw /api/v1/namespaces/default/pods/{name}/eviction -f {HOME}/eviction")

    wait_for("one eviction to be allowed", lambda: evict("game-server-1"), kubelet)
    assert not evict("game-server-2"), "the budget lets two servers stop at once"

    old_pods = set(kubelet.pods)
    run("kubectl delete pods --all --wait=false")
    wait_for("every pod to stop", lambda: not old_pods & set(kubelet.pods), kubelet)
    wait_for("all to be back at new addresses", lambda: len(kubelet.pods) > SERVERS and is_rolled_out(), kubelet)
    check_keys(kubelet)


main()
