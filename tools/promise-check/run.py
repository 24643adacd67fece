#!/usr/bin/env python3
"""Checks the promises on a devnet under each fault schedule. Exits with 1 on failure.

Needs Linux, Python 3.11, ip, nft, libfaketime and permission to create namespaces.
"""

import argparse
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_history import print_verdicts
from devnet import LAUNCHER, REPOSITORY, create_launcher_environment
from history import read_history
from schedules import SCHEDULES

# The PID namespace ends every router when the run ends.
ISOLATE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
RECORDER = [sys.executable, str(Path(__file__).with_name("record_run.py"))]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "--schedules", nargs="+", choices=SCHEDULES, default=list(SCHEDULES)
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="for fault targets and lookup order"
    )
    parser.add_argument("--jobs", type=int, default=1, help="concurrent devnets")
    parser.add_argument("--jar", type=Path, help="default: build this checkout")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    if not arguments.jar:
        subprocess.run([REPOSITORY / "netdb", "--version"], check=True)
    # A copy, so that restarted routers run the same code whatever is edited meanwhile.
    jar = directory / "netdb.jar"
    shutil.copy(arguments.jar or REPOSITORY / "target/launcher/netdb.jar", jar)
    # Otherwise all concurrent devnets but one start without the class data archive.
    environment = create_launcher_environment(jar)
    subprocess.run([LAUNCHER, "load-classes"], env=environment, check=True)

    def record_schedule(name: str) -> int:
        return subprocess.call(
            [*ISOLATE, *RECORDER, directory / name, jar, name, str(arguments.seed)]
        )

    failed = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        exit_codes = pool.map(record_schedule, arguments.schedules)
        for name, exit_code in zip(arguments.schedules, exit_codes):
            print(f"== {name}", flush=True)
            history_file = directory / name / "history.json"
            if exit_code != 0 or not print_verdicts(read_history(history_file)):
                failed.append(name)
    print("Failed schedules:", ", ".join(failed) or "none")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
