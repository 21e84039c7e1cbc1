"""Runs one mixcast process and writes down everything that it puts out."""

import asyncio
import collections
import contextlib
import fcntl
import hashlib
import json
import os
import signal
import subprocess
from time import monotonic as now

from record import NEVER, Life


class Process:
    def __init__(self, stage, host, name, command, events=None):
        """`events` is how its event lines reach us: through a "fifo" or a "file"."""
        self.host, self.port, self.record = host, host.port, stage.record
        self.loop = asyncio.get_running_loop()
        self.text, self.output, self.chunks, self.claims = b"", bytearray(), collections.deque(), collections.deque()
        self.events, self.unwritten = None, bytearray()
        if events:
            path = stage.folder / f"{name}.events"
            os.mkfifo(path) if events == "fifo" else path.touch()
            self.events = os.open(path, os.O_RDWR | os.O_NONBLOCK)
            self.loop.add_reader(self.events, self.read_events) if events == "fifo" else stage.polled.append(self)
            command = [*command, "--events", path]
        self.life = Life(name, now())
        with open(full_pipe() if stage.full_stderr else stage.folder / f"{name}.log", "wb") as log:
            self.child = subprocess.Popen(map(str, command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.stdout, self.gone = self.child.stdout.fileno(), asyncio.Event()
        os.set_blocking(self.stdout, False)
        os.set_blocking(self.child.stdin.fileno(), False)
        self.listen(True)
        self.exit = os.pidfd_open(self.child.pid)
        self.loop.add_reader(self.exit, self.note_exit)

    def listen(self, wanted):
        self.loop.add_reader(self.stdout, self.read_output) if wanted else self.loop.remove_reader(self.stdout)

    def write(self, data=b""):
        """What its stdin has no room for waits for the next call."""
        self.unwritten += data
        if self.unwritten:
            with contextlib.suppress(BlockingIOError, BrokenPipeError):
                del self.unwritten[: os.write(self.child.stdin.fileno(), self.unwritten)]

    def read_events(self):
        *lines, self.text = (self.text + drain(self.events)).split(b"\n")
        for text in lines:
            try:
                line = json.loads(text)
                if line["event"] == "played":
                    self.claims.append(line["bytes"])
                self.life.events.append((now(), line))
            except (ValueError, KeyError, TypeError):
                self.record.garbled.append(text)
        self.match_output()

    def read_output(self):
        if data := drain(self.stdout):
            self.output += data
            self.chunks.append([now(), len(data)])
            self.match_output()
        else:
            self.listen(False)

    def match_output(self):
        while self.claims and self.claims[0] <= len(self.output):
            size = left = self.claims.popleft()
            time = now()
            while left:
                time, have = self.chunks.popleft()
                if have > left:
                    self.chunks.appendleft([time, have - left])
                left -= min(have, left)
            self.life.writes.append((time, hashlib.sha256(self.output[:size]).hexdigest()))
            del self.output[:size]
        self.life.unclaimed = 0 if self.claims else len(self.output)

    def note_exit(self):
        self.loop.remove_reader(self.exit)
        self.life.exited, self.life.code = now(), self.child.wait()
        self.read_output()
        if self.events:
            self.read_events()
        self.gone.set()

    async def stop(self, how):
        if self.life.exited == NEVER and self.life.stopped == NEVER:
            self.life.stopped, self.life.signal = now(), how
            os.kill(self.child.pid, how)
        try:
            await asyncio.wait_for(self.gone.wait(), 5)
        except TimeoutError:
            os.kill(self.child.pid, signal.SIGKILL)
            await self.gone.wait()


def full_pipe():
    """The writing end of a pipe that stays open and is never read."""
    _, end = os.pipe()
    os.write(end, bytes(fcntl.fcntl(end, fcntl.F_GETPIPE_SZ)))
    return end


def drain(descriptor):
    try:
        return os.read(descriptor, 1 << 20)
    except BlockingIOError:
        return b""
