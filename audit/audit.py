#!/usr/bin/env python3
"""Audits the programs from outside: audit.py BIN OUT [NAME...]. Needs root. See journal/audit.md."""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import operating_stories, pair_stories  # They add to STORIES.
from stories import STORIES

HERE = Path(__file__).parent
AT_ONCE = 3
# Its own network; no process outlives it; and other work on the machine comes second.
APART = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "nice", "-n", "-15", sys.executable]


def main(programs, out, *names):
    def run(name):
        folder = Path(out, name).resolve()
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        script = "perform.py" if name in STORIES else f"{name}.py" if name in ("commands", "sabotage") else "lab.py"
        command = [*APART, HERE / script, Path(programs, "mixcast").resolve(), folder, name]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print("FAIL" if result.returncode else "ok  ", f"{name}: {result.stdout}", end="", flush=True)
        return result.returncode == 0

    names = names or [*STORIES, "commands", "sabotage", *sorted(path.stem for path in HERE.glob("scenarios/*.toml"))]
    last = [name for name in names if name.startswith("run_") or name == "sabotage"]  # They need a quiet machine, or others' records.
    with ThreadPoolExecutor(AT_ONCE) as pool:
        passed = list(pool.map(run, [name for name in names if name not in last]))
    passed += map(run, last)
    print(f"{sum(passed)} of {len(passed)} passed")
    return not all(passed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
