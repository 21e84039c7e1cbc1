// Clients that rewind, each to a random moment of an event with one quality. They ask as a page does, for one slice after
// another while they hold less than 8 s, and verify nothing.
import { randomInt } from "node:crypto";
import http from "node:http";
import https from "node:https";

import { sleep } from "../tests/product/harness.mjs";

const SLOT_MS = 2000;

function clientOf(folder) {
  const { Agent, get } = folder.startsWith("https") ? https : http;
  const agent = new Agent({ keepAlive: true, rejectUnauthorized: false });
  const ask = (name) => new Promise((resolve, reject) => get(folder + name, { agent }, resolve).on("error", reject));
  const read = async (name) => {
    const answer = await ask(name);
    const chunks = await answer.toArray();
    return answer.statusCode === 200 && chunks;
  };
  return { read: (name) => read(name).catch(() => false), close: () => agent.destroy() };
}

async function rewind(folder, { event, from_ms, to_ms }, forMs) {
  const [client, began, first] = [clientOf(folder), Date.now(), Math.floor((from_ms + randomInt(to_ms - from_ms - 20_000)) / SLOT_MS)];
  let got = 0;
  while (Date.now() < began + forMs) {
    if (SLOT_MS * got < Date.now() - began + 8000 && (await client.read(`${event}/r0/${first + got}`))) ++got;
    else await sleep(250);
  }
  client.close();
  return got;
}

// Resolves to how many slices they got in all.
export async function rewindAtOnce(show, site, count, forMs) {
  const folder = `${site}${show.link.split("/").at(-1)}/past/`;
  const head = JSON.parse(Buffer.concat(await clientOf(folder).read("head")).subarray(4, -64));
  const counts = await Promise.all(Array.from({ length: count }, () => rewind(folder, head, forMs)));
  return counts.reduce((sum, each) => sum + each, 0);
}
