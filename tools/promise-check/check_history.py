"""Checks a history.json. Exits with 1 if a check has a violation or no cases."""

import argparse
import sys
from collections import Counter
from pathlib import Path

from history import History, read_history
from privacy import PRIVACY_CHECKS
from promises import CHECKS, RETIRED_KEY_CHECKS
from router_records import ROUTER_CHECKS

MAX_PRINTED_VIOLATIONS = 3


def print_verdicts(history: History) -> bool:
    """Returns whether every check has cases and no violation."""
    print("publishes:", dict(Counter(publish.status for publish in history.publishes)))
    print("lookups:", dict(Counter(lookup.status for lookup in history.lookups)))
    checks = [*CHECKS, *ROUTER_CHECKS]
    if statuses := [each.status for each in history.publishes if each.uses_retired_key]:
        print("publishes with a retired key:", dict(Counter(statuses)))
        checks.extend(RETIRED_KEY_CHECKS)
    if history.private_services:
        checks.extend(PRIVACY_CHECKS)
    passed = True
    for check in checks:
        verdicts = list(check(history))
        violations = [verdict for verdict in verdicts if not verdict.passed]
        print(f"{check.__name__}: {len(verdicts)} cases, {len(violations)} violations")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print("   ", *violation.evidence)
        if violations or not verdicts:
            passed = False
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_file", type=Path)
    return 0 if print_verdicts(read_history(parser.parse_args().history_file)) else 1


if __name__ == "__main__":
    sys.exit(main())
