// Plugs into Shaka Player. The wait for the mesh is in a request filter, where none of Shaka's time limits run and
// nothing counts towards its estimate of the line. Its own fetch plug-in then gets whatever is still missing.

import { requestFor } from "./request.js";

/**
 * @typedef {{uris: string[], headers: Record<string, string>}} Request
 * @typedef {{stream?: {type: string, id: number}, type?: number, segment?: {getStartTime(): number, getEndTime(): number}}} Context
 * @typedef {{source: import("./source.js").Source, ask: import("./request.js").Ask}} Errand
 */

/** @type {WeakMap<Request, Errand>} A plug-in serves all players of a page. */
const errands = new WeakMap();

/** @type {(shaka: any, uri: string, work: (signal: AbortSignal) => Promise<unknown>) => unknown} As an operation that Shaka can abort. */
function abortable({ util }, uri, work) {
  const abort = new AbortController();
  const aborted = () => new util.Error(util.Error.Severity.RECOVERABLE, util.Error.Category.NETWORK, util.Error.Code.OPERATION_ABORTED, uri);
  const answer = work(abort.signal).catch((error) => Promise.reject(abort.signal.aborted ? aborted() : error));
  return new util.AbortableOperation(answer, async () => abort.abort());
}

/** @type {(shaka: any) => (uri: string, request: Request, ...rest: unknown[]) => unknown} */
const pluginFor = (shaka) => (uri, request, ...rest) => {
  const { HttpFetchPlugin } = shaka.net;
  const errand = errands.get(request);
  if (!errand) return HttpFetchPlugin.parse(uri, request, ...rest);
  return abortable(shaka, uri, async (signal) => {
    let response;
    const data = await errand.source.take(await requestFor({ ...errand.ask, url: uri }), async (range) => {
      signal.throwIfAborted();
      const ranged = range && { ...request, streamDataCallback: null, headers: { ...request.headers, Range: `bytes=${range.start}-${range.end - 1}` } };
      const operation = HttpFetchPlugin.parse(uri, ranged ?? request, ...rest);
      signal.onabort = () => operation.abort();
      const answer = await operation.promise.catch((/** @type {unknown} */ error) => Promise.reject(signal.reason ?? error));
      if (!range) response = answer;
      return answer.data;
    });
    const timeMs = errand.source.msFor(data.byteLength);
    return response ?? { uri, originalUri: uri, status: 200, headers: {}, originalRequest: request, fromCache: timeMs === 0, timeMs, data };
  });
};

/** @type {(source: import("./source.js").Source, shaka: any, player: any) => void} */
export function plugIntoShaka(source, shaka, player) {
  const { NetworkingEngine } = shaka.net;
  for (const scheme of ["http", "https"]) NetworkingEngine.registerScheme(scheme, pluginFor(shaka), NetworkingEngine.PluginPriority.APPLICATION, true);
  /** @type {(kind: number, request: Request, context?: Context) => unknown} */
  const filter = (kind, request, context) => {
    const type = context?.stream?.type ?? "";
    const isMedia = kind === NetworkingEngine.RequestType.SEGMENT && context?.type === NetworkingEngine.AdvancedRequestType.MEDIA_SEGMENT;
    if (!isMedia || !["video", "audio"].includes(type)) return;
    const [, start, last] = request.headers.Range?.match(/^bytes=(\d+)-(\d+)$/) ?? [];
    if (request.headers.Range && !last) return;
    const seconds = context?.segment ? context.segment.getEndTime() - context.segment.getStartTime() : Infinity;
    const ask = { type, track: context?.stream?.id, url: request.uris[0], range: last ? { start: Number(start), end: Number(last) + 1 } : undefined, seconds };
    errands.set(request, { source, ask });
    return abortable(shaka, ask.url, async (signal) => {
      await source.wait(await requestFor(ask), signal);
      signal.throwIfAborted();
    });
  };
  player.getNetworkingEngine().registerRequestFilter(filter);
}
