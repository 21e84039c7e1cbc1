"""What a story can do: start the roles exactly as the contract says, feed the origin, and hurt them."""

import asyncio
import hashlib
import json
import shutil
import subprocess
from collections import namedtuple
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import monotonic as now

from network import Network, shell
from process import Process
from record import NEVER, Record
from stream import Stream

Host = namedtuple("Host", "address port kbps")
UPLINKS_KBPS = [8000, 1000, 4500, 6500, 2500, 5500, 3500]
RELAY = Host("10.9.99.1:7099", 7099, 200_000)


def with_clock_error(seconds, command):
    wrong = ["env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1", f"FAKETIME={seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    return wrong + command if seconds else command


class Stage:
    def __init__(self, program, folder, viewers, trackers=2, delay_ms=1800, stream=Stream(), loss=0.005,
                 one_address=False, sync_fault=None, sync_delay=0, uplinks_kbps=UPLINKS_KBPS, origin_kbps=10000,
                 full_stderr=False, second_address=False, tickets=False):
        self.full_stderr, self.second_address, self.tickets, self.stalled_until = full_stderr, second_address, tickets, 0
        self.program, self.folder, self.stream, self.sync_fault = program, folder, stream, sync_fault
        self.delay_flag = ["--delay-ms", delay_ms] if delay_ms else []
        self.record = Record((delay_ms or 5500) / 1000, sync_delay, bool(delay_ms))
        self.channel = self.run("keygen", "--out", folder / "key").decode().strip()
        scale = max(1, stream.kbps / 2500)
        rates = [origin_kbps] + [2500] * trackers + [uplinks_kbps[n % len(uplinks_kbps)] for n in range(viewers)]
        hosts = [Host(f"{'127.0.0.1' if one_address else f'10.9.{n}.1'}:{7000 + n}", 7000 + n, int(kbps * scale))
                 for n, kbps in enumerate(rates)]
        self.network = Network(loss)
        for host in [*hosts, RELAY]:
            self.network.add_host(host.port, host.kbps)
        self.origin_host, self.tracker_hosts, self.free_hosts = hosts[0], hosts[1 : 1 + trackers], hosts[1 + trackers :]
        self.tracker_flags = [word for host in self.tracker_hosts for word in ("--tracker", host.address)]
        self.origin, self.trackers, self.viewers, self.polled, self.tasks = None, {}, [], [], []
        self.data, self.on_disk, self.source = folder / "new" / "data", [], None

    def run(self, *words):
        return subprocess.run([self.program, *words], stdout=subprocess.PIPE).stdout

    async def perform(self, story):
        await self.network.edit("add", "trackers", self.tracker_hosts)
        self.record.began = now()
        ticker = asyncio.create_task(self.tick())
        await story(self)
        await asyncio.gather(*self.tasks)
        listening = await asyncio.to_thread(shell, "ss -Hanutw")
        self.record.stray_sockets = [line for line in listening.decode().splitlines()
                                     if not (line.startswith("udp") and ":70" in line.split()[4])]
        await asyncio.gather(self.stop_origin(SIGTERM), *(p.stop(SIGTERM) for p in [*self.viewers, *self.trackers.values()]))
        ticker.cancel()
        self.record.counters = self.network.counters()

    async def tick(self):
        while True:
            before = now()
            await asyncio.sleep(0.005)
            self.record.worst_lag = max(self.record.worst_lag, now() - before - 0.005)
            self.flush_input()
            for process in self.polled:
                process.read_events()

    async def at(self, seconds):
        await asyncio.sleep(self.record.began + seconds - now())

    def meanwhile(self, *actions):
        self.tasks += map(asyncio.ensure_future, actions)

    def bound(self, server):
        """Bound to all addresses, a server is asked at one that the kernel would not choose for its answers."""
        return f"0.0.0.0:{server.port}" if self.second_address else server.address

    # Trackers and viewers.

    def start_trackers(self, clock_errors_s=(0, 0)):
        for host, error in zip(self.tracker_hosts, clock_errors_s):
            if host not in self.trackers:
                command = [self.program, "tracker", "--channel", self.channel, "--listen", self.bound(host)]
                self.trackers[host] = Process(self, host, f"tracker{len(self.record.trackers)}", with_clock_error(error, command))
                self.record.trackers.append(self.trackers[host].life)

    async def kill_trackers(self, count):
        await asyncio.gather(*(self.trackers.pop(host).stop(SIGKILL) for host in list(self.trackers)[:count]))

    def ticket(self, *words, key="key"):
        return self.run("ticket", "--key", self.folder / key, *words).decode().strip()

    def join(self, count=1, host=None, ticket=None):
        """If the event has tickets, each gets one of its own unless `ticket` says otherwise."""
        for _ in range(count):
            home, n = host or self.free_hosts.pop(0), len(self.viewers)
            command = [self.program, "view", "--channel", self.channel, "--listen", home.address, *self.tracker_flags]
            if self.tickets and ticket != "":
                command += ["--ticket", ticket or self.ticket("--subject", f"seat{n}")]
            self.viewers.append(Process(self, home, f"viewer{n}", [*command, "--output", "-"], "fifo" if n % 3 else "file"))
            self.record.viewers.append(self.viewers[-1].life)
        return self.viewers[-count:]

    def start_relay(self, name, needed_since):
        """Nobody names it to the origin. The time without it is declared as overload."""
        self.record.overloads.append((self.record.began + needed_since, now()))
        link = f"mixcast://{self.tracker_hosts[0].address}/{self.channel}"
        return Process(self, RELAY, name, [self.program, "relay", link, "--listen", RELAY.address, "--upload-kbps", RELAY.kbps])

    async def roots(self, count):
        """The viewers that get the most straight from the origin, as seen on the wire."""
        ports = await self.network.fed_by(self.origin_host.port)
        running = {viewer.port: viewer for viewer in self.viewers if viewer.life.stopped == NEVER}
        roots = [running[port] for port in ports if port in running][:count]
        assert roots, "the origin feeds nobody"
        return roots

    async def hurt(self, kind, victims, seconds):
        """`kind` is "pause", "cut", "island" (they reach only each other) or "stuck" (their players stop reading)."""
        fault = [kind, now(), NEVER]
        for victim in victims:
            victim.life.faults.append(fault)
        await self.switch(kind, victims, True)
        await asyncio.sleep(seconds)
        await self.switch(kind, victims, False)
        fault[2] = now()

    async def switch(self, kind, victims, on):
        if kind in ("cut", "island"):
            return await self.network.edit("add" if on else "delete", kind, victims)
        for victim in victims:
            victim.listen(not on) if kind == "stuck" else victim.child.send_signal(SIGSTOP if on else SIGCONT)

    async def throttle(self, victim, seconds):
        await self.network.set_rate(victim.port, victim.host.kbps // 4)
        await asyncio.sleep(seconds)
        await self.network.set_rate(victim.port, victim.host.kbps)

    async def choke(self, victim, kbps):
        """For good, and below the stream's rate, so that it is owed no smooth picture."""
        victim.life.faults.append(["choke", now(), NEVER])
        await self.network.choke(victim.port, kbps)

    # The origin, its disk and its source.

    def start_origin(self, disk=None, clock_error_s=0):
        """`disk` is what `copy_disk` returned, or "empty"; by default it is kept."""
        name = f"origin{len(self.record.origins)}"
        if disk:
            self.data, self.on_disk = (self.folder / f"{name}-data", []) if disk == "empty" else disk
        command = [self.program, "origin", "--key", self.folder / "key", "--data", self.data, "--input", "-",
                   "--listen", self.bound(self.origin_host), *self.tracker_flags,
                   "--upload-kbps", self.origin_host.kbps, *self.delay_flag, *["--tickets"] * self.tickets]
        command = with_clock_error(clock_error_s, command)
        if self.sync_fault:
            command = ["strace", "-Df", "--seccomp-bpf", "-o", self.folder / f"{name}.syncs", "-e", "trace=fsync,fdatasync",
                       "-e", f"inject=fsync,fdatasync:{self.sync_fault}", *command]
        self.origin = Process(self, self.origin_host, name, command, "fifo")
        self.origin.life.inherited = self.on_disk
        self.record.origins.append(self.origin.life)

    def stored(self):
        return self.on_disk + [line for _, line in self.origin.life.lines("published")]

    async def copy_disk(self):
        lines, copy = self.stored(), self.folder / f"copy-{now():.3f}"
        await asyncio.to_thread(shutil.copytree, self.data, copy)
        return copy, lines

    async def stop_origin(self, how=SIGKILL):
        await self.origin.stop(how)
        self.on_disk = self.stored()
        await asyncio.to_thread(self.read_archive, self.origin.life)

    def read_archive(self, life):
        life.archive = [json.loads(line) for line in self.run("archive", "list", "--data", self.data).splitlines()]
        stream, at = memoryview(self.run("archive", "export", "--data", self.data)), 0
        hashes = [hashlib.sha256(stream[at : (at := at + line["bytes"])]).hexdigest() for line in life.archive]
        life.export_matches = at == len(stream) and hashes == [line["sha256"] for line in life.archive]

    async def restart_origin(self, seconds, disk=None, how=SIGKILL):
        await asyncio.gather(self.stop_origin(how), asyncio.sleep(seconds))
        self.start_origin(disk)

    def start_source(self):
        self.source = asyncio.create_task(self.feed(now()))

    async def feed(self, start):
        for seconds, data, keyframe in self.stream.writes():
            await asyncio.sleep(start + seconds - now())
            if self.stalled_until > now():
                self.record.excused.append((start + seconds, self.stalled_until - 0.25))
                await asyncio.sleep(self.stalled_until - now() + 0.001)
            self.deliver(start + seconds, data, keyframe)

    def deliver(self, due, data, keyframe):
        if self.origin.life.stopped == self.origin.life.exited == NEVER:
            self.origin.life.note_input(due, data, keyframe)
            self.origin.write(data)

    def flush_input(self):
        if self.origin:
            self.origin.write()

    def stall_source(self, seconds):
        """The encoder writes nothing for so long, and then all that it owes at once."""
        self.stalled_until = now() + seconds

    async def end_input(self):
        self.source.cancel()
        while self.origin.unwritten and self.origin.life.exited == NEVER:
            await asyncio.sleep(0.005)
        self.record.input_ended = now()
        self.origin.child.stdin.close()

    async def open(self, viewers):
        """An ordinary beginning: trackers, origin, source, and five viewers a second."""
        self.start_trackers()
        self.start_origin()
        await self.at(1)
        self.start_source()
        for _ in range(viewers):
            self.join()
            await asyncio.sleep(0.2)
