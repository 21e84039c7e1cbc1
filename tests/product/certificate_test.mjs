// The certificate of a server that runs for months.
import assert from "node:assert/strict";
import { copyFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { connect } from "node:tls";

import { Api } from "./api.mjs";
import { startEdge } from "./edges.mjs";
import { Show, until } from "./harness.mjs";

const FLAGS = ["--web-cert", "web.pem", "--web-key", "web.key"];

async function issue(show, name, { kind = "ec -pkeyopt ec_paramgen_curve:P-256", start = "20000101000000Z", end = "20990101000000Z" } = {}) {
  writeFileSync(join(show.folder, "index"), "");
  writeFileSync(join(show.folder, "ca.cnf"), "[ca]\ndefault_ca=c\n[c]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\npolicy=p\n[p]\ncommonName=supplied\n");
  for (const command of [
    `req -newkey ${kind} -nodes -subj /CN=${name} -keyout ${name}.key -out ${name}.csr`,
    `ca -batch -config ca.cnf -selfsign -keyfile ${name}.key -in ${name}.csr -out ${name}.pem -startdate ${start} -enddate ${end}`,
  ])
    assert.equal(await show.run("openssl", command.split(" ")).exited, 0);
}

const install = (show, file) => copyFileSync(join(show.folder, file), join(show.folder, file.replace(/^\w+/, "web")));

const nameAt = (url, port = 8080) =>
  new Promise((resolve, reject) => {
    const socket = connect({ host: new URL(url).hostname, port, rejectUnauthorized: false }, () => {
      resolve(socket.getPeerCertificate().subject.CN);
      socket.destroy();
    }).on("error", reject);
  });

async function assertCheckFails(show, reason) {
  const check = show.mixcast("check", "broadcast", "--data", show.data, "--public", show.origin, "--no-port-mapping", ...FLAGS);
  assert.equal(await check.exited, 1);
  assert.match(check.err, reason);
}

test("an expired certificate is not healthy, and a renewed one is used once both of its files are there", () =>
  Show.of(async (show) => {
    await issue(show, "old", { end: "20010101000000Z" });
    await issue(show, "renewed");
    for (const file of ["old.pem", "old.key"]) install(show, file);
    await assertCheckFails(show, /certificate has expired/);
    await show.broadcast("--input", "test", "--no-port-mapping");
    const edge = await startEdge(show, "edge", ...FLAGS);
    const health = () => fetch(`${edge.url.replace("8080", "9100")}healthz`);
    await until("the edge's health names it", async () => /certificate has expired/.test(await (await health()).text()));
    assert.equal((await health()).status, 503);

    install(show, "renewed.pem");
    await edge.says(/the earlier pair stays in use/);
    assert.equal(await nameAt(edge.url), "old");
    install(show, "renewed.key");
    await until("the renewed one is shown", async () => (await nameAt(edge.url)) === "renewed");
    await until("the edge is healthy", async () => (await health()).ok);
  }));

test("an event begins while only one file of the pair is renewed", () =>
  Show.of(async (show) => {
    await issue(show, "old");
    await issue(show, "renewed");
    for (const file of ["old.pem", "old.key"]) install(show, file);
    const inputs = ["--input", `rtmps://${show.origin}:1936`, "--input", `whips://${show.origin}:8189`];
    await show.broadcast(...inputs, "--no-port-mapping", "--exit-at-end=false", "--web", `${show.origin}:8080`, ...FLAGS);
    const names = async () => `${await Promise.all([8080, 1936, 8189].map((port) => nameAt(show.page, port)))}`;
    const api = new Api(show.control);
    install(show, "renewed.pem");
    assert.equal(await names(), "old,old,old");
    await api.ok("POST", "events/1/end");
    await api.ok("PUT", "events/2");
    assert.equal(await names(), "old,old,old");
    install(show, "renewed.key");
    await until("the renewed one is shown", async () => (await names().catch(String)) === "renewed,renewed,renewed");
  }));

test("a certificate that is not valid yet does not replace a valid one", () =>
  Show.of(async (show) => {
    await issue(show, "old");
    await issue(show, "early", { start: "20980101000000Z" });
    for (const file of ["old.pem", "old.key"]) install(show, file);
    const origin = await show.broadcast("--input", "-", "--no-port-mapping", "--web", `${show.origin}:8080`, ...FLAGS);
    for (const file of ["early.pem", "early.key"]) install(show, file);
    await origin.says(/not valid yet; the earlier pair stays in use/);
    assert.equal(await nameAt(show.page), "old");
  }));

test("a key of another kind than the certificate fails the check", () =>
  Show.of(async (show) => {
    await issue(show, "rsa", { kind: "rsa:2048" });
    await issue(show, "ec");
    for (const file of ["rsa.pem", "ec.key"]) install(show, file);
    await assertCheckFails(show, /cannot use the certificate .* another kind/);
  }));
