"""Runs one of the audit's scenario files through the lab, for what needs delay, NATs or a crowd: lab.py PROGRAM FOLDER NAME."""

import json
import subprocess
import sys
from pathlib import Path

KEYS = """viewers duration_s delay_ms mode violations decode_p99_ms decode_p50_ms safe_delay_ms on_time worst_on_time
    play_age_max_ms start_p50_ms start_p99_ms retry_later_share redundant_share overhead origin_share neighbors_max
    uplink_queue_p95_ms schedule_p99_us decode_p999_ms decode_all_p99_ms backlog_p99_ms play_p50_ms play_p99_ms
    clean_share frozen_share whole_share patchy_share""".split()

program, folder, name = sys.argv[1:]
mode = name.split("_")[0]
scenario = Path(__file__).parent / "scenarios" / f"{name}.toml"
options = ["--threads", "2"] * (mode == "sim") + ["--delay-ms", "4000" if "hostile" in name else "1800"]
with open(Path(folder, "lab.log"), "w") as log:
    code = subprocess.run([program + "-lab", mode, scenario, "--out", folder, *options], stdout=log, stderr=log).returncode
if code == 2:
    sys.exit(Path(folder, "lab.log").read_text())
report = json.loads(Path(folder, "report.json").read_text())
missing = [key for key in KEYS + ["viewer_cpu_percent", "viewer_rss_mb"] * (mode == "run") if key not in report]
print(*(f"{key} {report[key]}" for key in ("decode_p99_ms", "worst_on_time", "neighbors_max", "honest_banned")), sep=", ")
broken = {promise: count for promise, count in report["violations"].items() if count}
for remark in filter(None, [missing, broken, *report["first_violations"][:3], *report["warnings"]]):
    print("   ", remark)
sys.exit(bool(code or broken or missing or report["neighbors_max"] > 20 or report["honest_banned"]))
