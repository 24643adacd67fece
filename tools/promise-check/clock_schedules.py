"""Several floodfills share a wrong clock while most of the others are unreachable."""

import time
from contextlib import ExitStack
from random import Random
from typing import Callable, ContextManager

from faults import FaultInjector
from target_service import TargetService

OFFSETS_SECONDS = (900, 3600, -3600)
STEP_SECONDS = 15
# The restore is a step too, which the same floodfills judge before the others return.
RESTORED_SECONDS = 5
READ_AFTER_RECOVERY_SECONDS = 5


def step_shared_clocks(
    injector: FaultInjector,
    random: Random,
    keep_unreachable: Callable[[list[int]], ContextManager[None]],
    wrong_count: int,
    unreachable_count: int,
    wrong_reader_count: int = 0,
) -> None:
    """Steps the clocks of `wrong_count` of a target's closest, seniors first, once per
    offset. Readers with a right clock first see the target after the faults."""
    floodfills = injector.get_placement(injector.popular_service).ranking
    wrong_readers = injector.readers[:wrong_reader_count]
    injector.install_fake_clocks(floodfills + wrong_readers)
    for offset in OFFSETS_SECONDS:
        target = TargetService(injector)
        placement = target.placement
        closest = sorted(placement.closest, key=lambda i: i not in placement.seniors)
        # The floodfills that answer with a right clock are the next ones in this order.
        others = [index for index in floodfills if index not in closest]
        order = closest + random.sample(others, len(others))
        target.save_version()
        unreachable, wrong = order[-unreachable_count:], order[:wrong_count]
        with ExitStack() as readers:
            with injector.overlap_faults(), keep_unreachable(unreachable):
                with injector.keep_clocks_stepped(wrong + wrong_readers, offset):
                    if wrong_readers:
                        readers.enter_context(target.run_readers(wrong_readers))
                    time.sleep(STEP_SECONDS)
                time.sleep(RESTORED_SECONDS)
        with target.run_readers():
            time.sleep(READ_AFTER_RECOVERY_SECONDS)


def run_clocks_paused(injector: FaultInjector, random: Random) -> None:
    step_shared_clocks(injector, random, injector.keep_paused, 5, 7)


def run_clocks_cut_off(injector: FaultInjector, random: Random) -> None:
    step_shared_clocks(injector, random, injector.keep_cut_off, 5, 7)


def run_clocks_disputed(injector: FaultInjector, random: Random) -> None:
    step_shared_clocks(injector, random, injector.keep_paused, 5, 5)


def run_clocks_with_reader(injector: FaultInjector, random: Random) -> None:
    step_shared_clocks(injector, random, injector.keep_paused, 4, 5, 2)
