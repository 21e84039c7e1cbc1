"""A stage with two origins, one encoder that feeds both, and three etcd members, as docs/standby.md describes it."""

import asyncio
import json
import shutil
import subprocess
from signal import SIGKILL
from time import monotonic as now

from process import Process
from record import NEVER, Life
from stage import Host, Stage

SERVERS = [Host("10.9.90.1:7090", 7090, 10000), Host("10.9.92.1:7092", 7092, 10000)]
COPY_PORTS = [Host("", server.port + 1, 0) for server in SERVERS]
MEMBERS = range(3)


def doors(server):
    """Each server reaches etcd at ports of its own, so that it can be cut off alone."""
    return [Host(f"http://127.0.0.1:{server.port + 1000 + 100 * n}", server.port + 1000 + 100 * n, 0) for n in MEMBERS]


class Pair(Stage):
    def __init__(self, *arguments, **setting):
        super().__init__(*arguments, **setting)
        self.record.source, self.origins, self.etcd, self.unfed = Life("source", now()), {}, [], set()
        for server in SERVERS:
            self.network.add_host(server.port, server.kbps)

    def start_etcd(self, disk="etcd"):
        peers = [f"http://127.0.0.1:{9000 + n}" for n in MEMBERS]
        for n in MEMBERS:
            clients = ",".join(doors(server)[n].address for server in SERVERS)
            self.etcd.append(subprocess.Popen(
                ["etcd", "--name", f"m{n}", "--data-dir", self.folder / f"{disk}{n}", "--listen-client-urls", clients,
                 "--advertise-client-urls", clients, "--listen-peer-urls", peers[n], "--initial-advertise-peer-urls", peers[n],
                 "--initial-cluster", ",".join(f"m{m}={peers[m]}" for m in MEMBERS)], stderr=subprocess.DEVNULL))

    def kill_etcd(self):
        while self.etcd:
            self.etcd.pop().kill()

    def start_server(self, server, disk=None):
        """`disk` is what `copy_disk_of` returned, or "empty"; by default it is kept. The key's mark lives on it too."""
        name = f"origin{len(self.record.origins)}"
        if disk == "empty":
            (disk := self.folder / f"{name}-disk").mkdir()
            shutil.copy(self.folder / "key", disk)
        disk = disk or self.origins[server].life.disk
        command = [self.program, "origin", "--key", disk / "key", "--data", disk / "data", "--input", "-",
                   "--listen", server.address, *self.tracker_flags, "--upload-kbps", server.kbps, *self.delay_flag,
                   *(word for other in SERVERS if other != server for word in ("--partner", other.address)),
                   *(word for door in doors(server) for word in ("--etcd", door.address))]
        self.origins[server] = Process(self, server, name, command, "fifo")
        self.origins[server].life.disk = disk
        self.record.origins.append(self.origins[server].life)

    async def copy_disk_of(self, origin):
        return await asyncio.to_thread(shutil.copytree, origin.life.disk, self.folder / f"copy-{now():.3f}")

    def acting(self):
        """The one that published the highest number."""
        return max(self.origins.values(), key=lambda p: max((line["segment"] for _, line in p.life.lines("published")), default=0))

    def failing(self):
        self.record.excused.append((now() - 2, now() + 3))
        return self.acting()

    async def crash(self, origin, seconds, disk=None):
        await asyncio.gather(self.stop_server(origin, SIGKILL), asyncio.sleep(seconds))
        self.start_server(origin.host, disk)

    async def stop_server(self, origin, how):
        await origin.stop(how)
        listing = await asyncio.to_thread(self.run, "archive", "list", "--data", origin.life.disk / "data")
        origin.life.archive = [json.loads(line) for line in listing.splitlines()]

    async def isolate(self, origin, seconds):
        ports = doors(origin.host) + COPY_PORTS
        await self.network.edit("add", "cut_tcp", ports)
        await self.hurt("cut", [origin], seconds)
        await self.network.edit("delete", "cut_tcp", ports)

    async def hand_over(self):
        command = [self.program, "handover", "--key", self.folder / "key", self.acting().host.address]
        await asyncio.to_thread(subprocess.run, command, capture_output=True)

    async def stop_origin(self, how):
        self.kill_etcd()
        await asyncio.gather(*(self.stop_server(origin, how) for origin in self.origins.values()))
        for life in (origin.life for origin in self.origins.values()):
            self.record.exports[life.name] = await asyncio.to_thread(self.run, "archive", "export", "--data", life.disk / "data")

    def deliver(self, due, data, keyframe):
        self.record.source.note_input(due, data, keyframe)
        for origin in self.origins.values():
            if origin.life.stopped == origin.life.exited == NEVER and origin not in self.unfed:
                origin.write(data)

    def flush_input(self):
        for origin in self.origins.values():
            origin.write()

    async def end_input(self):
        self.source.cancel()
        self.record.input_ended = now()
        for origin in self.origins.values():
            origin.child.stdin.close()

    async def open(self, viewers):
        self.start_etcd()
        self.start_trackers()
        await self.at(3)
        for server in SERVERS:
            self.start_server(server, "empty")
        await self.at(5)
        self.start_source()
        for _ in range(viewers):
            self.join()
            await asyncio.sleep(0.2)
