/** Changes the responses that a browser receives, also in its workers, and their timing. */

import { once } from "node:events";
import { createServer, request, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

type WriteBody = (body: Buffer, response: ServerResponse) => Promise<void>;

/**
 * Starts a proxy for each of `urls`, and returns the flag that makes Chromium use them. `writeBody` sends
 * the body of each response whose path matches `pathPattern`.
 */
export async function startProxies(
  urls: string[],
  pathPattern: RegExp,
  writeBody: WriteBody,
): Promise<string> {
  const rules = [];
  for (const url of urls.map((text) => new URL(text))) {
    const server = createServer({ noDelay: true }, (incoming, response) => {
      const { method, url: path = "" } = incoming;
      const headers = { ...incoming.headers, "accept-encoding": "identity" };
      const outgoing = request(new URL(path, url), { method, headers, agent: false }, (upstream) => {
        const { "content-length": _, connection: __, ...responseHeaders } = upstream.headers;
        response.writeHead(upstream.statusCode ?? 502, responseHeaders).flushHeaders();
        if (pathPattern.test(path) && method !== "OPTIONS") {
          buffer(upstream)
            .then((body) => writeBody(body, response))
            .catch(() => response.destroy());
        } else upstream.pipe(response);
      });
      incoming.pipe(outgoing.on("error", () => response.destroy()));
      response.on("close", () => outgoing.destroy());
    });
    await once(server.listen(0, url.hostname).unref(), "listening");
    rules.push(`MAP ${url.host} ${url.hostname}:${(server.address() as AddressInfo).port}`);
  }
  return `--host-resolver-rules=${rules.join()}`;
}
