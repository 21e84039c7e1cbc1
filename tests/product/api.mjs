// Clients of the HTTP API. Each answer and each webhook is checked against the OpenAPI file that is served.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { promisify } from "node:util";

import { getJson, until } from "./harness.mjs";

const Ajv = createRequire(`${process.env.MIXCAST_BUILD}/product/`)("ajv/dist/2020");

export const PNG = Buffer.from("iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==", "base64");

const ajv = new Ajv({ strict: false });
let spec;

// Here an answer may have no member that the file lacks.
async function loadSpec(root) {
  const text = JSON.stringify(await getJson(`${root}/openapi.json`));
  if (spec) return;
  spec = JSON.parse(text, (_, value) => (value?.properties ? { ...value, additionalProperties: false } : value));
  ajv.addSchema(spec, "api");
}

function assertFits(value, place) {
  const pointer = [...place, "content", "application/json", "schema"].map((key) => encodeURIComponent(key.replaceAll("/", "~1"))).join("/");
  assert.ok(ajv.validate(`api#/${pointer}`, value), `${place.join(" ")}: ${JSON.stringify(ajv.errors)} in ${JSON.stringify(value)}`);
}

export class Api {
  // `control` is the control room's address.
  constructor(control) {
    const { origin, pathname } = new URL(control);
    [this.root, this.token] = [`${origin}/api/v1`, pathname.slice(1, -1)];
  }

  // By curl. A string or a Buffer is sent as it is.
  async ask(method, path, content, ...flags) {
    if (!spec) await loadSpec(this.root);
    const sending = content === undefined ? [] : ["--data-binary", "@-"];
    const curl = promisify(execFile)("curl", ["-sS", "--noproxy", "*", "-m", 30, "-X", method, "--oauth2-bearer", this.token, "-w", "%{stderr}%{http_code} %{content_type}", ...sending, ...flags, `${this.root}/${path}`], { encoding: "buffer" });
    curl.child.stdin.end(content?.constructor === Object ? JSON.stringify(content) : content);
    const { stdout, stderr } = await curl;
    const [status, type] = stderr.toString().split(" ");
    const body = type === "application/json" ? JSON.parse(stdout) : stdout;
    this.#check(method.toLowerCase(), `/${path.split("?")[0]}`, status, type, body);
    return { status: Number(status), body };
  }

  #check(method, path, status, type, body) {
    const template = Object.keys(spec.paths).find((each) => new RegExp(`^${each.replace(/{\w+}/, "[^/]+")}$`).test(path));
    const operation = spec.paths[template]?.[method];
    if (!operation) {
      assert.equal(status, template ? "405" : "404");
      return assertFits(body, ["components", "responses", "NotFound"]);
    }
    const response = operation.responses[status];
    assert.ok(response, `${operation.operationId} does not list the status ${status}`);
    if (type !== "application/json") return assert.ok(response.content[type]);
    assertFits(body, response.$ref?.split("/").slice(1) ?? ["paths", template, method, "responses", status]);
  }

  async ok(...request) {
    const { status, body } = await this.ask(...request);
    assert.equal(status, 200, `${request.slice(0, 2)}: ${JSON.stringify(body)}`);
    return body;
  }

  get(path) {
    return this.ok("GET", path);
  }

  // Resolves to the code of the error.
  async refusal(...request) {
    return (await this.ask(...request)).body.error?.code;
  }

  // `action` is "handover" or "force".
  async elect(action) {
    return this.ok("POST", action, { term: (await this.get("status")).standby.term });
  }
}

// Takes webhooks as docs/api.md tells a receiver to.
export class Receiver {
  status = 200; // With 0 it does not answer.
  attempts = [];

  static async start(show, api, name = "test") {
    const receiver = new Receiver();
    const server = createServer(async (request, response) => {
      const body = Buffer.concat(await request.toArray()).toString();
      receiver.attempts.push({ headers: request.headers, url: request.url, body, status: receiver.status });
      if (receiver.status) response.writeHead(receiver.status).end();
    });
    const host = show.newHost();
    await once(server.listen(8000, host), "listening");
    receiver.hangUp = () => server.closeAllConnections();
    show.atEnd(() => server.close().closeAllConnections());
    receiver.secret = (await api.ok("PUT", `webhooks/${name}`, { url: `http://${host}:8000/hook?a=1` })).secret;
    return receiver;
  }

  // Those that it has taken, each once.
  messages() {
    const byId = new Map();
    for (const { headers, url, body, status } of this.attempts) {
      const [id, time] = [headers["webhook-id"], headers["webhook-timestamp"]];
      const mac = createHmac("sha256", Buffer.from(this.secret.slice("whsec_".length), "base64")).update(`${id}.${time}.${body}`);
      assert.deepEqual([headers["webhook-signature"], url], [`v1,${mac.digest("base64")}`, "/hook?a=1"]);
      const message = JSON.parse(body);
      assertFits(message, ["webhooks", message.type, "post", "requestBody"]);
      if (status === 200 && !byId.has(id)) byId.set(id, message);
    }
    return [...byId.values()];
  }

  // Such as "1 event.on_air". Other trouble than `off_air` depends on the machine's load.
  story() {
    return this.messages().filter(({ data }) => (data.kind ?? "off_air") === "off_air").map(({ type, data }) => `${data.event} ${type}`);
  }

  hears(line) {
    return until(`the webhook tells of ${line}`, () => this.story().includes(line));
  }
}
