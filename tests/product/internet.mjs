// Homes behind real NATs, in network namespaces from which nothing leads out.
//
//   laptop (192.168.1.2) -- router (198.18.N.2) -- internet: delay and loss -- ...
import { execFileSync, spawnSync } from "node:child_process";
import { readlinkSync } from "node:fs";
import { join } from "node:path";

import { until } from "./harness.mjs";

const shell = (enter, script) => execFileSync("env", [...enter, "sh", "-ec", `PATH=$PATH:/usr/sbin\n${script}`]).toString();

// Runs this script again in a namespace of its own, and exits. Call it first.
export function isolate() {
  if (process.env.MIXCAST_ISOLATED) return;
  const unshare = ["--net", ...(process.getuid() === 0 ? [] : ["--map-root-user"])];
  if (spawnSync("unshare", [...unshare, "true"]).status !== 0) skip("no network namespace may be made here");
  const env = { ...process.env, MIXCAST_ISOLATED: "1" };
  process.exit(spawnSync("unshare", [...unshare, ...process.argv], { stdio: "inherit", env }).status ?? 1);
}

export function skip(reason) {
  console.log(`Skipped: ${reason}.`);
  process.exit(process.env.CI ? 1 : 77);
}

const firewall = (nat) => `nft 'table inet home {
  chain input { type filter hook input priority filter; iif wan meta l4proto udp drop; }
  chain forward { type filter hook forward priority filter; iif wan ct state new drop; }
  chain leave { type nat hook postrouting priority srcnat; oif wan masquerade ${nat === "symmetric" ? "fully-random" : ""}; }
}'`;

export class Internet {
  // Of what runs outside any home. Only what goes from home to home is delayed.
  static OWN_IP = "198.18.0.2";
  #show;
  #oneWayMs;
  static #homes = 0;

  constructor(show, { roundTripMs, loss }) {
    this.#show = show;
    this.#oneWayMs = roundTripMs / 2;
    shell([], `
      ip link set lo up
      for flag in ip_forward=1 conf.all.rp_filter=0 conf.default.rp_filter=0; do sysctl -qw net.ipv4.$flag; done
      ip link add own up type veth peer name nowhere; ip link set nowhere up
      ip address add ${Internet.OWN_IP}/24 dev own; ip route add default via 198.18.0.1
      nft 'table ip wan { chain lose { type filter hook forward priority filter;
        iifname "slow*" numgen random mod 10000 < ${Math.round(loss * 10000)} drop; }; }'`);
    show.atEnd(() => shell([], "ip link delete own; nft flush ruleset"));
  }

  // `nat` is "none", "usual" (one outside port for all peers) or "symmetric" (another for each).
  // `enter` is the command that runs what follows it on the home's laptop.
  async home({ nat = "usual", uplinkKbps, bufferMs = 200, udp = true } = {}) {
    const number = ++Internet.#homes;
    const ip = `198.18.${number}.2`;
    const router = await this.#namespace();
    const laptop = nat === "none" ? router : await this.#namespace();
    // One for each home: the kernel does all its work for a packet on the thread that gives it back.
    this.#show.run(join(process.env.MIXCAST_BUILD, "tests/delay_line"), [`slow${number}`, this.#oneWayMs]);
    await until("the delay line is there", () => shell([], "ip -brief link").includes(`slow${number} `));
    shell([], `
      ip link set slow${number} up; ip route add default dev slow${number} table ${1000 + number}
      ip link add home${number} up type veth peer name wan netns ${router.pid}
      ip address add 198.18.${number}.1/24 dev home${number}
      ip rule add iif home${number} table ${1000 + number}`);
    shell(router.enter, `ip link set wan up; ip address add ${ip}/24 dev wan; ip route add default via 198.18.${number}.1`);
    if (uplinkKbps) shell(router.enter, `tc qdisc add dev wan root tbf rate ${uplinkKbps}kbit burst 3200 latency ${bufferMs}ms`);
    if (nat !== "none") {
      shell(router.enter, `
        sysctl -qw net.ipv4.ip_forward=1
        ip link add lan up type veth peer name wifi netns ${laptop.pid}; ip address add 192.168.1.1/24 dev lan
        ${firewall(nat)}`);
      shell(laptop.enter, "ip link set wifi up; ip address add 192.168.1.2/24 dev wifi; ip route add default via 192.168.1.1");
    }
    const blockUdp = () => shell(router.enter, "nft insert rule inet home forward meta l4proto udp drop");
    if (!udp) blockUdp();
    // Returns the function that ends it.
    const blockUdpTo = (host) => {
      shell(router.enter, `nft 'table ip bar { chain forward { type filter hook forward priority filter; ip daddr ${host} meta l4proto udp drop; }; }'`);
      return () => shell(router.enter, "nft delete table ip bar");
    };
    const sentBytes = () => JSON.parse(shell([], `ip -json -stats link show home${number}`))[0].stats64.rx.bytes;
    const setDownlink = (kbps) => shell([], `tc qdisc replace dev home${number} root handle 1: tbf rate ${kbps}kbit burst 6400 latency 200ms`);
    return { ip, enter: laptop.enter, sentBytes, blockUdp, blockUdpTo, setDownlink };
  }

  // One NAT without a hairpin, and `desks` on one switch behind it. With `isolates`, they reach only the router.
  async office({ desks: count, isolates = false }) {
    const { ip, enter, sentBytes, setDownlink, blockUdp } = await this.home({ nat: "none" });
    shell(enter, `sysctl -qw net.ipv4.ip_forward=1; ip link add lan up type bridge; ip address add 192.168.1.1/24 dev lan; ${firewall("usual")}`);
    const desks = [];
    while (desks.length < count) {
      const desk = { ...(await this.#namespace()), ip: `192.168.1.${10 + desks.length}` };
      const port = `desk${desks.push(desk)}`;
      shell(enter, `ip link add ${port} up master lan type veth peer name wire netns ${desk.pid}; bridge link set dev ${port} isolated ${isolates ? "on" : "off"}`);
      shell(desk.enter, `ip link set wire up; ip address add ${desk.ip}/24 dev wire; ip route add default via 192.168.1.1`);
    }
    const receivedBytes = () => JSON.parse(shell(enter, "ip -json -stats link show wan"))[0].stats64.rx.bytes;
    return { ip, desks, sentBytes, receivedBytes, setDownlink, blockUdp };
  }

  async #namespace() {
    const { pid } = this.#show.run("unshare", ["--net", "sleep", "infinity"]).child;
    await until("the namespace is made", () => readlinkSync(`/proc/${pid}/ns/net`) !== readlinkSync("/proc/self/ns/net"));
    const enter = ["nsenter", `--net=/proc/${pid}/ns/net`];
    // A link-local address comes a second late, and Chromium drops its requests when the network changes.
    shell(enter, "ip link set lo up; sysctl -qw net.ipv6.conf.default.addr_gen_mode=1");
    return { pid, enter };
  }
}
