"""Promises about single commands: commands.py PROGRAM FOLDER. Each function returns whether its promise held."""

import contextlib
import itertools
import json
import os
import random
import socket
import subprocess
import sys
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE

from network import shell
from stream import Stream

MIXCAST, LAB = sys.argv[1], sys.argv[1] + "-lab"
TRACKER, NOBODY = "127.0.0.1:7001", "127.0.0.1:7009"
PORTS = itertools.count(7100)
INPUT = b"".join(data for _, data, _ in itertools.islice(Stream().writes(), 300))


def run(*words, **options):
    return subprocess.run(words, capture_output=True, timeout=30, **options)


def origin(data, *more, tracker=TRACKER):
    return [MIXCAST, "origin", "--key", "key", "--data", data, "--listen", f"127.0.0.1:{next(PORTS)}",
            "--tracker", tracker, "--upload-kbps", "10000", "--input", "-", *more]


def view(*more):
    return [MIXCAST, "view", "--channel", CHANNEL, "--listen", f"127.0.0.1:{next(PORTS)}", "--tracker", TRACKER,
            "--output", "-", *more]


@contextlib.contextmanager
def running(command):
    child = subprocess.Popen(command, stdin=PIPE, stdout=DEVNULL, stderr=PIPE, bufsize=0)
    try:
        yield child
    finally:
        child.kill()
        child.wait()


def published(path):
    lines = map(json.loads, Path(path).read_text().splitlines())
    return [line for line in lines if line["event"] == "published"]


def stops_in_time(command):
    with running(command) as child:
        time.sleep(1)
        child.terminate()
        return child.wait(2) is not None


def keygen_prints_the_channel_alone():
    return len(run(MIXCAST, "keygen", "--out", "other-key").stdout.split()) == 1


def delay_is_at_most_5500():
    return run(*origin("refused", "--delay-ms", "5501"), input=b"").returncode != 0


def empty_input_ends_the_event():
    return run(*origin("nothing"), input=b"").returncode == 0


def input_that_comes_all_at_once_is_archived_whole():
    ended = run(*origin("fast", "--events", "fast.events"), input=INPUT).returncode == 0
    complete = sum(line["bytes"] for line in published("fast.events")) == len(INPUT)
    return ended and complete and run(MIXCAST, "archive", "export", "--data", "fast").stdout == INPUT


def nothing_is_published_after_a_sync_fails():
    failing = ["strace", "-f", "-o", "syncs", "-e", "trace=fsync,fdatasync", "-e", "inject=fdatasync:error=EIO"]
    result = run(*failing, *origin("broken", "--events", "broken.events"), input=INPUT)
    return "INJECTED" in Path("syncs").read_text() and result.returncode != 0 and not published("broken.events")


def an_origin_without_a_safe_number_waits_and_says_why():
    with running(origin("waiting", "--events", "waiting.events", tracker=NOBODY)) as child:
        child.stdin.write(INPUT[:60160])
        time.sleep(4)
        alive = child.poll() is None
        child.terminate()
        child.wait(2)
        return alive and b"tracker" in child.stderr.read() and not published("waiting.events")


def a_viewer_stops_though_nobody_opens_its_event_pipe():
    os.mkfifo("unopened-by-viewer")
    return stops_in_time(view("--events", "unopened-by-viewer"))


def an_origin_stops_though_nobody_opens_its_event_pipe():
    os.mkfifo("unopened-by-origin")
    return stops_in_time(origin("unheard", "--events", "unopened-by-origin"))


def a_viewer_stops_though_its_event_pipe_is_full():
    os.mkfifo("full")
    os.write(os.open("full", os.O_RDWR | os.O_NONBLOCK), bytes(1 << 20))
    with running(view("--events", "full")) as child:
        time.sleep(4.5)
        child.terminate()
        return child.wait(2) is not None


def frames(name):
    count = ["-select_streams", "v", "-count_packets", "-show_entries", "stream=nb_read_packets", "-of", "json"]
    return sum(int(stream["nb_read_packets"]) for stream in json.loads(run("ffprobe", *count, name).stdout)["streams"])


def an_export_after_two_crashes_has_both_encoders():
    stored, before = 0, 0
    for first_pid in 256, 481:
        encoder = f"""ffmpeg -v quiet -re -f lavfi -i testsrc2=r=30 -f lavfi -i sine -t 9 -c:v libx264 -tune zerolatency -g 30
            -pix_fmt yuv420p -c:a aac -mpegts_start_pid {first_pid} -f mpegts -""".split()
        with subprocess.Popen(encoder, stdin=DEVNULL, stdout=PIPE) as source:
            with subprocess.Popen(origin("crashed"), stdin=source.stdout, stderr=DEVNULL) as child:
                time.sleep(4.4)
                child.kill()
        stream = run(MIXCAST, "archive", "export", "--data", "crashed").stdout
        Path("part.ts").write_bytes(stream[before:])
        stored, before = stored + frames("part.ts"), len(stream)
    whole = run(MIXCAST, "archive", "export", "--data", "crashed", "--out", "crashed.mp4").returncode == 0
    return whole and stored > 120 and stored - 2 <= frames("crashed.mp4") <= stored  # A crash may cut a frame short.


def a_tracker_does_not_amplify_junk():
    noise, sender = random.Random(1), socket.socket(type=socket.SOCK_DGRAM)
    sender.settimeout(0.002)
    for size in range(600):
        junk = bytes([0x80 + size % 6, 1]) + bytes.fromhex(CHANNEL)[:4] + noise.choice([bytes, noise.randbytes])(size)
        sender.sendto(junk, ("127.0.0.1", 7001))
        with contextlib.suppress(TimeoutError):
            if len(sender.recv(2000)) > max(len(junk), 512):
                return False
    return True


def the_lab_exits_2_and_names_an_unknown_key():
    Path("wrong.toml").write_text("duration_s = 5\n[audience]\nviewers = 3\nveiwers = 4\n")
    result = run(LAB, "sim", "wrong.toml", "--out", "wrong")
    return result.returncode == 2 and b"veiwers" in result.stderr + result.stdout


def the_lab_exits_1_when_the_stream_cannot_get_through():
    Path("starved.toml").write_text("duration_s = 45\n[audience]\nviewers = 20\nramp_s = 1\n"
                                    '[[audience.class]]\nname = "thin"\nshare = 1.0\nupload_kbps = [200, 200]\n')
    return run(LAB, "sim", "starved.toml", "--out", "starved").returncode == 1


def holds(check):
    with running([MIXCAST, "tracker", "--channel", CHANNEL, "--listen", TRACKER]) as tracker:
        try:
            return check() and tracker.poll() is None
        except subprocess.TimeoutExpired:
            return False


CHECKS = [
    keygen_prints_the_channel_alone,
    delay_is_at_most_5500,
    empty_input_ends_the_event,
    input_that_comes_all_at_once_is_archived_whole,
    nothing_is_published_after_a_sync_fails,
    an_origin_without_a_safe_number_waits_and_says_why,
    a_viewer_stops_though_nobody_opens_its_event_pipe,
    an_origin_stops_though_nobody_opens_its_event_pipe,
    a_viewer_stops_though_its_event_pipe_is_full,
    an_export_after_two_crashes_has_both_encoders,
    a_tracker_does_not_amplify_junk,
    the_lab_exits_2_and_names_an_unknown_key,
    the_lab_exits_1_when_the_stream_cannot_get_through,
]

os.chdir(sys.argv[2])
shell("ip link set lo up")
CHANNEL = run(MIXCAST, "keygen", "--out", "key").stdout.decode().strip()
broken = [check.__name__ for check in CHECKS if not holds(check)]
print(f"{len(CHECKS) - len(broken)} of {len(CHECKS)} held", *broken, sep="\n    ")
sys.exit(bool(broken))
