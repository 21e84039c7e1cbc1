"""Performs one story and judges it: perform.py PROGRAM FOLDER STORY. audit.py gives it namespaces of its own."""

import asyncio
import collections
import pickle
import shutil
import sys
from pathlib import Path

from audit import STORIES
from pair import Pair
from pair_promises import PairJudge
from promises import Judge
from stage import Stage


def main(program, folder, name):
    story, setting = STORIES[name]
    Cast, Court = (Pair, PairJudge) if name.startswith("standby_") else (Stage, Judge)
    stage = Cast(program, Path(folder), **setting)
    asyncio.run(stage.perform(story))
    judge = Court(stage.record)
    complaints = collections.defaultdict(list)
    for promise, text in judge.complaints():
        complaints[promise].append(text)
    print(f"{len(judge.ages)} plays, oldest {max(judge.ages, default=0):.2f} s; {len(judge.stretches)} stretches, "
          f"worst {min(judge.stretches, default=1):.2%}, most lost {max(judge.losses, default=0):.2f} s; "
          f"recorder up to {stage.record.worst_lag * 1000:.0f} ms late")
    for promise, texts in complaints.items():
        print(f"    {promise} x{len(texts)}: " + "\n        ".join(texts[:4]))
    for disk in filter(Path.is_dir, Path(folder).iterdir()):
        shutil.rmtree(disk)
    Path(folder, "record.pickle").write_bytes(pickle.dumps(stage.record))
    return bool(complaints)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
