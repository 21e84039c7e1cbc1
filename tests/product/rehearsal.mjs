// An event with HTTPS edges in a small internet, and crowds of `mixcast-lab clients`. Call isolate() first.
import { Api } from "./api.mjs";
import { credentialFor } from "./edges.mjs";
import { MIXCAST, until } from "./harness.mjs";
import { Internet } from "./internet.mjs";
import { succeeds } from "./pair.mjs";

const metricsIn = (text) => Object.fromEntries([...text.matchAll(/^mixcast_(\S+) (\S+)$/gm)].map(([, name, value]) => [name, Number(value)]));

export class Rehearsal {
  edges = [];

  static async open(show, fps = 25) {
    const own = Object.assign(new Rehearsal(), { show, internet: new Internet(show, { roundTripMs: 10, loss: 0 }) });
    const source = `-f lavfi -i testsrc2=320x180:r=${fps} -f lavfi -i sine=r=${fps < 25 ? 8000 : 44100} -t 20`;
    await succeeds(show.ffmpeg(`${source} -c:v libx264 -preset ultrafast -tune zerolatency -g ${fps} -b:v 200k -maxrate 200k -bufsize 66k -c:a aac -b:a 32k clip.ts`));
    await succeeds(show.run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -keyout key.pem -out cert.pem".split(" ")));
    [show.origin, show.atEventEnd] = [Internet.OWN_IP, []];
    own.start = () => show.broadcast("--input", `udp://${show.origin}:5000`, "--public", show.origin, "--upload-kbps", 20_000, "--no-port-mapping", "--metrics", `${show.origin}:9100`);
    own.origin = await own.start();
    own.api = new Api(show.control);
    own.send();
    return own;
  }

  send() {
    this.encoder = this.show.ffmpeg(`-re -stream_loop -1 -i clip.ts -c copy -muxdelay 0 -pes_payload_size 0 -f mpegts udp://${this.show.origin}:5000?pkt_size=1316`);
  }

  // Its line is as wide as it is told, if `kbps` is given.
  async addEdge(name, { kbps, region = "" } = {}) {
    const home = await this.internet.home({ nat: "none", uplinkKbps: kbps });
    const web = ["--web", "0.0.0.0:443", "--web-cert", "cert.pem", "--web-key", "key.pem", "--web-url", `https://${home.ip}/`];
    const flags = ["--credential", await credentialFor(this.show, name), "--shards", 1, "--upload-kbps", kbps ?? 100_000, "--region", region, "--rewind-cache", this.show.folder];
    const program = this.show.run("env", [...home.enter, MIXCAST, "edge", this.show.link, ...flags, ...web, "--metrics", `${home.ip}:9100`]);
    const edge = Object.assign(program, { home, row: async () => (await this.api.get("edges")).edges.find((each) => each.name === name) });
    await edge.says(/serving viewers/);
    await until(`${name} has room`, async () => (await edge.row()).room > 0);
    this.edges.push(edge);
    return edge;
  }

  addCrowd(home, count, ...flags) {
    const edges = this.edges.map(({ home }) => `${home.ip}:443`).join();
    return this.show.run("env", [...home.enter, `${MIXCAST}-lab`, "clients", this.show.link, "--edge", edges, "--count", count, ...flags]);
  }

  async metrics(ip = this.show.origin) {
    return metricsIn(await (await fetch(`http://${ip}:9100/metrics`)).text());
  }
}
