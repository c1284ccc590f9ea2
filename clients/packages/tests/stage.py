"""Plays each scene of scenes.py with each package. `cargo xtask packages` installs the packages and runs this.

stage.py INSTALLED [WORD...], where INSTALLED is the folder of the installed packages. Each word is a library, `nodes`,
`gateway`, or a part of a scene's name with an underscore, and limits what is played.
"""

import concurrent.futures
import os
import sys
import time
import traceback
from pathlib import Path

import scenes
from table import SCENES, Table


def perform(installed: Path, name: str, library: str, mode: str) -> str | None:
    """Returns what has gone wrong."""
    scene = SCENES[name]
    with Table(installed, library, mode, scene.settings) as table:
        try:
            getattr(scenes, name)(table)
        except Exception:
            last = [f"  node {it.connection.node}: {it.ticket} {it.words}"[:200] for it in table.servers.requests[-12:]]
            return "\n".join([traceback.format_exc()[-2000:], "The last requests:", *last, table.complaints()[-2000:]])
    return None


def main(installed: Path, words: list[str]) -> int:
    began_at = time.monotonic()
    performances = [
        (name, library, mode)
        for name, scene in SCENES.items()
        for library in scene.libraries
        for mode in scene.modes
        if all(word in (library, mode) or ("_" in word and word in name) for word in words)
    ]
    assert performances, "no scene has such a name"
    # Each has a process to itself, so that one's servers do not wait for another's. Most of them only wait.
    with concurrent.futures.ProcessPoolExecutor(
        min(4 * len(os.sched_getaffinity(0)), 24), max_tasks_per_child=1
    ) as pool:
        outcomes = {it: pool.submit(perform, installed, *it) for it in performances}
    failures = {" ".join(name): outcome.result() for name, outcome in outcomes.items() if outcome.result()}
    for name, failure in failures.items():
        print(f"FAILED {name}\n{failure}\n")
    print(f"{len(outcomes) - len(failures)} of {len(outcomes)} passed in {time.monotonic() - began_at:.0f} s")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2:]))
