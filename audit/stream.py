"""A synthetic MPEG-TS source: what it writes, and when."""

import itertools
import random
import struct
from dataclasses import dataclass

PACKET = 188
PMT_PID, VIDEO_PID, AUDIO_PID, NULL_PID = 0x1ABC, 0x1E1, 0x44, 0x1FFF


@dataclass
class Stream:
    kbps: int = 2500
    fps: int = 30
    keyframe_s: float = 1.0
    keyframe_weight: int = 5
    write_bytes: int = 0  # 0: a frame in one write. Else writes of this size, spread over the frame's time.
    video_type: int = 0x1B
    sound: bool = False  # Listed first, and every packet of it is a random access point. Also tables between keyframes.
    timestamps: bool = False  # A PTS in every frame, and a PCR too.
    odd_tables: str = ""  # Any of: network (program 0 first), pointer, stuffed, long (a PMT of two packets).

    def writes(self):
        """Yields (seconds from the start, bytes, whether they begin a keyframe's tables), for ever."""
        muxer = Muxer(self)
        group = round(self.fps * self.keyframe_s)
        packets = self.kbps * 125 * self.keyframe_s / PACKET / (group - 1 + self.keyframe_weight)
        for n in itertools.count():
            key = n % group == 0
            frame = muxer.frame(n, key, max(1, round(packets * (self.keyframe_weight if key else 1))))
            step = self.write_bytes or len(frame)
            for at in range(0, len(frame), step):
                yield (n + at / len(frame)) / self.fps, frame[at : at + step], key and at == 0


def section(table, extension, body):
    data = struct.pack(">BHHBBB", table, 0xB000 | len(body) + 9, extension, 0xC1, 0, 0) + body
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104C11DB7 if crc >> 31 else 0)
    return data + struct.pack(">I", crc)


class Muxer:
    def __init__(self, stream):
        self.stream, self.random, self.counters = stream, random.Random(7), {}

    def packet(self, pid, payload, start=False, adaptation=None):
        counter = self.counters[pid] = (self.counters.get(pid, -1) + 1) % 16
        head = struct.pack(">BHB", 0x47, start << 14 | pid, counter | (0x10 if adaptation is None else 0x30))
        if adaptation is not None:
            head += bytes([len(adaptation)]) + adaptation
        return (head + payload).ljust(PACKET, b"\xff")[:PACKET]

    def table(self, pid, data):
        data = (b"\x03\xff\xff\xff" if "pointer" in self.stream.odd_tables else b"\0") + data
        if "stuffed" in self.stream.odd_tables:
            return self.packet(pid, data, True, b"\0".ljust(183 - len(data), b"\xff"))
        return b"".join(self.packet(pid, data[at : at + 184], at == 0) for at in range(0, len(data), 184))

    def tables(self):
        odd = self.stream.odd_tables
        programs = struct.pack(">HH", 0, 0xE010) * ("network" in odd) + struct.pack(">HH", 9, 0xE000 | PMT_PID)
        notes = b"\x80\xc8" + bytes(200) if "long" in odd else b"\x05\x04TEST"
        streams = struct.pack(">BHH", 0x0F, 0xE000 | AUDIO_PID, 0xF006) + b"\x0a\x04eng\0" if self.stream.sound else b""
        streams += struct.pack(">BHH", self.stream.video_type, 0xE000 | VIDEO_PID, 0xF000)
        head = struct.pack(">HH", 0xE000 | VIDEO_PID, 0xF000 | len(notes)) + notes
        return self.table(0, section(0, 1, programs)) + self.table(PMT_PID, section(2, 9, head + streams))

    def stamps(self, n, key):
        ticks = 90000 + n * 90000 // self.stream.fps
        pts = struct.pack(">BHH", 0x21 | ticks >> 29 & 0x0E, ticks >> 14 & 0xFFFF | 1, ticks << 1 & 0xFFFF | 1)
        return b"\x80\x05" + pts, bytes([0x10 | key << 6]) + (ticks << 15 | 0x7E00).to_bytes(6, "big")

    def frame(self, n, key, packets):
        noise = self.random.randbytes
        data = self.tables() if key or (self.stream.sound and n % 4 == 0) else b""
        header, adaptation = self.stamps(n, key) if self.stream.timestamps else (b"\0\0", b"\x40" if key else None)
        data += self.packet(VIDEO_PID, b"\0\0\1\xe0\0\0\x80" + header + noise(184), True, adaptation)
        data += b"".join(self.packet(VIDEO_PID, noise(184)) for _ in range(packets - 1))
        if self.stream.sound:
            data += self.packet(AUDIO_PID, b"\0\0\1\xc0\0\xb0\x80\0\0" + noise(184), True, b"\x40")
            data += self.packet(NULL_PID, b"")
        return data
