"""Uplinks, loss and cuts on the loopback device of a private network namespace. A host is known by its port."""

import asyncio
import json
import subprocess

RULES = """
table ip audit {
  set cut { type inet_service; }
  set cut_tcp { type inet_service; }
  set unfed { type inet_service; }
  set island { type inet_service; }
  set listening { type inet_service; }
  set trackers { type inet_service; }
  counter other_ports {}
  counter oversize {}
  counter from_trackers {}
  chain sent {
    type filter hook output priority 0
    ip protocol tcp counter name other_ports
    udp sport != @listening counter name other_ports
    udp sport @trackers counter name from_trackers
  }
  chain arrived {
    type filter hook prerouting priority -500
    ip frag-off & 0x3fff != 0 counter name oversize
    udp sport @cut drop
    udp dport @cut drop
    udp dport @unfed udp sport != @trackers udp length > 600 drop
    tcp sport @cut_tcp drop
    tcp dport @cut_tcp drop
    udp sport @island udp dport != @island drop
    udp dport @island udp sport != @island drop
    numgen random mod 1000 < %d drop
  }
}"""
# No status or announcement is this long.
MEDIA = """
table ip media {
  set fed { type inet_service; flags dynamic; }
  chain sent {
    type filter hook output priority 0
    udp sport %d udp length > 600 add @fed { udp dport counter }
  }
}"""


def shell(script):
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE).stdout


class Network:
    def __init__(self, loss):
        shell("ip link set lo mtu 1500 up; ip route add local 10.9.0.0/16 dev lo; tc qdisc add dev lo root handle 1: htb")
        subprocess.run(["nft", "-f", "-"], input=(RULES % (loss * 1000)).encode(), check=True)

    def add_host(self, port, kbps):
        shell(f"""nft add element ip audit listening {{ {port} }}
            tc class add dev lo parent 1: classid 1:{port} htb rate {kbps}kbit quantum 1514
            tc qdisc add dev lo parent 1:{port} bfifo limit {kbps * 25}
            tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {port} 0xffff flowid 1:{port}""")

    async def set_rate(self, port, kbps):
        await asyncio.to_thread(shell, f"tc class change dev lo classid 1:{port} htb rate {kbps}kbit quantum 1514")

    async def choke(self, port, kbps):
        """Narrows a downlink, with a queue of 200 ms."""
        await asyncio.to_thread(shell, f"""ip link add down{port} up type ifb
            tc qdisc add dev down{port} root tbf rate {kbps}kbit burst 10k latency 200ms
            tc qdisc replace dev lo ingress
            tc filter add dev lo ingress protocol ip prio 1 u32 match ip dport {port} 0xffff \
                action mirred egress redirect dev down{port}""")

    async def edit(self, verb, name, hosts):
        ports = ", ".join(str(host.port) for host in hosts)
        await asyncio.to_thread(shell, f"nft {verb} element ip audit {name} {{ {ports} }}")

    async def fed_by(self, port):
        """The ports to which `port` sends media in the next second, the best fed first."""
        listing = await asyncio.to_thread(shell, f"""echo '{MEDIA % port}' | nft -f -; sleep 1
            nft -j list set ip media fed; nft delete table ip media""")
        elements = [item["elem"] for item in json.loads(listing)["nftables"][1]["set"].get("elem", [])]
        return [element["val"] for element in sorted(elements, key=lambda element: -element["counter"]["bytes"])]

    def counters(self):
        items = json.loads(shell("nft -j list counters"))["nftables"]
        return {item["counter"]["name"]: item["counter"]["bytes"] for item in items if "counter" in item}
