"""Checks a history.json. Exits with 1 if a check has a violation or no cases."""
import argparse
import sys
from collections import Counter
from pathlib import Path

from history import read_history
from promises import CHECKS

MAX_PRINTED_VIOLATIONS = 3


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_file", type=Path)
    history = read_history(parser.parse_args().history_file)
    print("publishes:", dict(Counter(publish.status for publish in history.publishes)))
    print("lookups:", dict(Counter(lookup.status for lookup in history.lookups)))
    exit_code = 0
    for check in CHECKS:
        verdicts = list(check(history))
        violations = [verdict for verdict in verdicts if not verdict.passed]
        print(f"{check.__name__}: {len(verdicts)} cases, {len(violations)} violations")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print("   ", *violation.evidence)
        if violations or not verdicts:
            exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
