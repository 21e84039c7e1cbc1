// Plugs into Shaka Player. The wait for the mesh is in a request filter, where none of Shaka's time limits run and
// nothing counts towards its estimate of the line. Its own fetch plug-in then gets whatever is still missing.

/**
 * @typedef {{uris: string[], headers: Record<string, string>}} Request
 * @typedef {{stream?: {type: string}, type?: number}} Context
 * @typedef {{source: import("./source.js").Source, ask: import("./shelf.js").Ask}} Errand
 */

/** @type {WeakMap<Request, Errand>} A plug-in serves all players of a page. */
const errands = new WeakMap();

/** @type {(shaka: any) => (uri: string, request: Request, ...rest: unknown[]) => unknown} */
const pluginFor = (shaka) => (uri, request, ...rest) => {
  const { net, util } = shaka;
  const errand = errands.get(request);
  if (!errand) return net.HttpFetchPlugin.parse(uri, request, ...rest);
  const abort = new AbortController();
  let response = { uri, originalUri: uri, status: 200, headers: {}, originalRequest: request, fromCache: true, timeMs: 0 };
  /** @type {import("./source.js").Cdn} */
  const cdn = async (range) => {
    abort.signal.throwIfAborted();
    const ranged = range && { ...request, streamDataCallback: null, headers: { ...request.headers, Range: `bytes=${range.start}-${range.end - 1}` } };
    const operation = net.HttpFetchPlugin.parse(uri, ranged ?? request, ...rest);
    abort.signal.onabort = () => operation.abort();
    const answer = await operation.promise.catch((/** @type {unknown} */ error) => Promise.reject(abort.signal.reason ?? error));
    if (!range) response = answer;
    return answer.data;
  };
  const aborted = () => new util.Error(util.Error.Severity.RECOVERABLE, util.Error.Category.NETWORK, util.Error.Code.OPERATION_ABORTED, uri);
  const answer = errand.source.take({ ...errand.ask, url: uri }, cdn).then(
    (data) => ({ ...response, data }),
    (error) => Promise.reject(abort.signal.aborted ? aborted() : error),
  );
  return new util.AbortableOperation(answer, async () => abort.abort());
};

/** @type {(source: import("./source.js").Source, shaka: any, player: any) => void} */
export function plugIntoShaka(source, shaka, player) {
  const { NetworkingEngine } = shaka.net;
  for (const scheme of ["http", "https"]) NetworkingEngine.registerScheme(scheme, pluginFor(shaka), NetworkingEngine.PluginPriority.APPLICATION, true);
  /** @type {(kind: number, request: Request, context?: Context) => Promise<void>} */
  const filter = async (kind, request, context) => {
    const type = context?.stream?.type ?? "";
    const isMedia = kind === NetworkingEngine.RequestType.SEGMENT && context?.type === NetworkingEngine.AdvancedRequestType.MEDIA_SEGMENT;
    if (!isMedia || !["video", "audio"].includes(type)) return;
    const [, start, last] = request.headers.Range?.match(/^bytes=(\d+)-(\d+)$/) ?? [];
    if (request.headers.Range && !last) return;
    const ask = { type, url: request.uris[0], range: last ? { start: Number(start), end: Number(last) + 1 } : undefined };
    errands.set(request, { source, ask });
    await source.wait(ask);
  };
  player.getNetworkingEngine().registerRequestFilter(filter);
}
