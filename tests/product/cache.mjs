// Debian's nginx, set up as docs/safety-net.md says.
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { until } from "./harness.mjs";

// `requests()` has all that it has answered. `fromRelay` is how many bytes each took from the relay.
export async function startCache(show, { listen, relay }) {
  const folder = mkdtempSync(join(show.folder, "nginx-"));
  const site = readFileSync(new URL("../../docs/safety-net.md", import.meta.url), "utf8").match(/```nginx\n(.*?)```/s)[1];
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  writeFileSync(join(folder, "nginx.conf"), `
    daemon off; master_process off; pid pid;
    events { worker_connections 4096; }
    http {
      ${temporary.join(" ")}
      log_format short '$uri $status $body_bytes_sent $upstream_bytes_received';
      access_log log short;
      ${site.replace("/var/cache/mixcast", "cache").replace("0.0.0.0:80", listen).replace("RELAY:8080", relay)}
    }`);
  const [command, ...args] = [...show.enter, "/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"];
  const nginx = show.run(command, args);
  await until("nginx has started", () => readFileSync(join(folder, "pid")));
  const requests = () =>
    [...readFileSync(join(folder, "log"), "utf8").matchAll(/^(\S+) (\d+) (\d+) (\S+)\n/gm)].map(([, path, status, bytes, fromRelay]) => ({
      path,
      status: Number(status),
      bytes: Number(bytes),
      fromRelay: Number(fromRelay) || 0,
    }));
  return Object.assign(nginx, { requests });
}
