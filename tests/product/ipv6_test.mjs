// A fan who has only IPv6 plays from a server whose name has addresses of both families.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { MIXCAST, Show, until } from "./harness.mjs";

const [V4, V6] = ["198.18.0.2", "2001:db8::2"];
const WITH_HOSTS = 'mount --bind hosts /etc/hosts && exec "$@"';

// A network namespace, as the words that enter it.
async function newHost(show, outer = []) {
  const [command, ...words] = [...outer, "unshare", ...(outer.length > 0 ? ["-n"] : ["-rn"]), "sh", "-c", "ip link set lo up; echo ready; exec sleep 600"];
  const keeper = show.run(command, words);
  await until("the host is there", () => keeper.out.includes("ready"));
  return { pid: keeper.child.pid, enter: ["nsenter", "-t", keeper.child.pid, "-U", "-n", "--preserve-credentials"].map(String) };
}

test("both links play, and a server that listens only on IPv4 is warned", () =>
  Show.of(async (show) => {
    writeFileSync(join(show.folder, "hosts"), `${V4} live.example.org\n${V6} live.example.org\n`);
    const server = await newHost(show);
    const fan = await newHost(show, server.enter);
    const shell = ({ enter }, script) => execFileSync(enter[0], [...enter.slice(1), "sh", "-ec", script]);
    shell(server, `ip link add wan up type veth peer name wifi netns ${fan.pid}; ip address add ${V4}/24 dev wan; ip address add ${V6}/64 dev wan nodad`);
    shell(fan, "ip link set wifi up; ip address add 2001:db8::9/64 dev wifi nodad");
    const mixcast = ({ enter }, ...words) => show.run(enter[0], [...enter.slice(1), "unshare", "-m", "sh", "-c", WITH_HOSTS, "sh", MIXCAST, ...words, "--no-port-mapping"]);
    const broadcast = (...flags) => mixcast(server, "broadcast", "--public", "live.example.org", "--data", "data", "--input", "test", ...flags);

    const narrow = broadcast();
    await narrow.says(/only IPv6 cannot join/);
    await narrow.stop();

    const origin = broadcast("--listen", "[::]:7700");
    const [, ...links] = await until("it prints its links", () => origin.out.match(/Link to share +(\S+)\n +Link for relays +(\S+)\n/));
    await Promise.all(links.map((link, i) => mixcast(fan, "watch", link, "--http", `127.0.0.1:${8710 + i}`).says(/playing/)));
    assert.doesNotMatch(origin.err, /only IPv6/);
  }));
