// For stream_world.mjs: an edge with a ladder, behind a downlink.
import { clock, Edge, frame, FRAME_MS, GOP, json, le, signedSegment } from "./stream_world.mjs";

export const RUNGS = [["large", 720, 400], ["medium", 480, 160], ["small", 360, 60], ["audio", 0, 20]].map(([name, height, kbps]) => ({ name, height, kbps, live: true }));
const PER_PIECE = 5;
const PIECE_OVERHEAD = 120;

// Every fifth is empty.
export const versionOf = (id, rung) => Buffer.from(id % PER_PIECE === 4 ? "" : `${RUNGS[rung - 1].name} ${id}`.padEnd((RUNGS[rung - 1].kbps * FRAME_MS * PER_PIECE / 8 - PIECE_OVERHEAD) / 4));

export function piece(first, rung) {
  const versions = Array.from({ length: PER_PIECE }, (_, i) => versionOf(first + i, rung));
  const index = [...versions.flatMap(({ length }, i) => [le(length, 2), le(i * FRAME_MS * 250, 2)]), le(first, 6), le(PER_PIECE, 1)];
  return Buffer.concat([le(rung, 1), signedSegment(first, { media: Buffer.concat([...versions, ...index]), rung: [rung], last: first + PER_PIECE - 1 })]);
}

export class LadderEdge extends Edge {
  downlinkKbps = 10_000;
  /** For so long TCP holds back what comes behind a lost packet. One is lost whenever the line has been full for `flowMs`. */
  stallMs = 0;
  flowMs = 0;
  base = 1;
  rungs = RUNGS;
  piece = piece;
  #now = 0;

  async answer(url, signal) {
    const { change, rung: name, max_height, switch: first, was } = Object.fromEntries(url.searchParams);
    const rung = 1 + RUNGS.findIndex((each, i) => (name !== "auto" ? each.name === name : each.height <= (Number(max_height) || Infinity) && i + 1 >= this.base));
    if (change) {
      for (const stream of this.streams) stream.nextRung = rung;
      return { ok: true };
    }
    const answer = await super.answer(url, signal);
    const stream = [...this.streams].at(-1);
    Object.assign(stream, { rung: 1 + RUNGS.findIndex((each) => each.name === was) || rung, nextRung: rung, next: Number(first ?? stream.next - (stream.next % PER_PIECE)), queue: Buffer.of(), held: [], fullMs: 0 });
    return answer;
  }

  step(now) {
    for (const stream of this.streams) {
      const frames = now >= stream.clockAt ? [clock(now), json(6, { stream: "1", base: this.base, rungs: this.rungs })] : [];
      if (frames.length) stream.clockAt = now + 250;
      for (; (stream.next + PER_PIECE) * FRAME_MS < now - 50; stream.next += PER_PIECE) {
        if (stream.next % GOP === 0) stream.rung = stream.nextRung;
        frames.push(frame(7, this.piece(stream.next, stream.rung)));
      }
      const [queue, room] = [Buffer.concat([stream.queue, ...frames]), Math.round((this.downlinkKbps * (now - this.#now)) / 8)];
      if (queue.length && room) stream.held.push(queue.subarray(0, room));
      stream.fullMs = queue.length > room && RUNGS[stream.rung - 1].kbps > this.downlinkKbps ? stream.fullMs + now - this.#now : 0;
      const isStalled = stream.fullMs % (this.flowMs + this.stallMs) > this.flowMs;
      if (!isStalled) for (const bytes of stream.held.splice(0)) stream.body.enqueue(bytes);
      stream.queue = queue.subarray(room);
    }
    this.#now = now;
  }
}
