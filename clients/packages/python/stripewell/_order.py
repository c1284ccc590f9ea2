"""Keeps the calls of one pipeline in their order, through any tries. It does no I/O."""

from collections.abc import Sequence

from ._tickets import Call

# A lane keeps the receipts of this many writes, so a fault leaves none of them uncertain.
LARGEST_STAGE = 4096


def stages_of(calls: Sequence[Call]) -> list[list[int]]:
    """Divides a pipeline, by the positions of its calls. Each stage is sent once the one before it has ended."""
    stages: list[list[int]] = [[]]
    # The position of each tag's latest call, and the stage of each position.
    latest: dict[str, int] = {}
    placed: list[int] = []
    floor = 0
    # A divided write cannot be settled, so it must not grow old behind a pop.
    after_pops = 0
    phase = None
    for position, call in enumerate(calls):
        earlier_phase = phase
        phase = call.phase
        if position and (phase != earlier_phase or position % LARGEST_STAGE == 0):
            floor = len(stages)
        stage = max(floor, len(stages) - 1) if call.follows_all else floor
        if call.is_divided:
            stage = max(stage, after_pops)
        for tag in call.tags:
            if tag in latest:
                stage = max(stage, placed[latest[tag]] + call.must_await(calls[latest[tag]]))
            latest[tag] = position
        placed.append(stage)
        if call.blocks_for:
            floor = stage
            after_pops = stage + 1
        if stage == len(stages):
            stages.append([])
        stages[stage].append(position)
    return stages


def next_tries(calls: Sequence[Call]) -> list[int]:
    """The positions of the calls of a stage to send next, in the order in which to send them.

    A write that has not run must not run behind a later call on its keys. If lost replies leave that open, the writes
    in doubt are settled first, and the last one first, so that no late try can run behind a write that was shut out.
    """
    answered: set[str] = set()
    doubted: set[str] = set()
    unclear: set[str] = set()
    for call in reversed(calls):
        if call.is_answered:
            answered.update(call.tags)
        elif call.is_pending and not call.may_have_run and not answered.isdisjoint(call.tags):
            call.overtake()
        elif call.is_pending:
            is_followed = not (answered.isdisjoint(call.tags) and doubted.isdisjoint(call.tags))
            if call.is_settling or (is_followed and not call.is_read):
                unclear.update(call.tags)
            if call.needs_settling:
                doubted.update(call.tags)
    settling = [at for at, call in enumerate(calls) if call.needs_settling and call.tags[0] in unclear]
    for position in settling:
        calls[position].is_settling = True
    return settling[::-1] + _not_behind_stand_ins(calls, {calls[position].tags[0] for position in settling})


def _not_behind_stand_ins(calls: Sequence[Call], held: set[str]) -> list[int]:
    """The pending calls that are of no `held` tag, and that would pass no held call which they must follow."""
    due = []
    is_any_held = is_pop_held = False
    for position, call in enumerate(calls):
        if not call.is_pending:
            continue
        if is_pop_held or (is_any_held and call.follows_all) or not held.isdisjoint(call.tags):
            held.update(call.tags)
            is_any_held = True
            is_pop_held |= bool(call.blocks_for)
        else:
            due.append(position)
    return due
