"""The contract's *time lost*, for one viewer's stretch."""

from record import NEVER


def time_lost(show, due, played, after_fault):
    """`show` maps numbers to segments, in order; `played` maps numbers to when they were played."""
    ages = {number: time - show[number].born for number, time in played.items() if number in show}
    firsts = [min(ages, default=None), min(due & ages.keys(), default=None)]
    first_age = max(ages.get(number, 0) for number in firsts)
    return lost_to_gaps(show, due, ages) + lost_to_pace(show, due, ages) + after_fault * max(0, first_age - 2)


def lost_to_gaps(show, due, ages):
    """From a due segment that is not played to the next played keyframe."""
    lost, broken = 0, None
    for number, segment in show.items():
        if broken is None and number in due and number not in ages:
            broken = segment.born
        elif broken is not None and segment.keyframe and number in ages:
            lost, broken = lost + segment.born - broken, None
    return lost if broken is None else lost + show[max(due)].born - broken


def lost_to_pace(show, due, ages):
    """Rises of age by over 100 ms and a tenth of the time between. A gap or an excused segment begins a new piece."""
    lost, lowest = 0, NEVER
    for number, segment in show.items():
        if number not in due or number not in ages:
            lowest = NEVER
            continue
        level = ages[number] - segment.born / 10
        if level - lowest > 0.1:
            lost, lowest = lost + level - lowest, level
        lowest = min(lowest, level)
    return lost
