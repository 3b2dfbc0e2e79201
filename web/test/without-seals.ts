// A proxy that loses the answers to a laptop's notes of leaving, so that `leave` goes on waiting after the text is removed.

import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import WebSocket, { WebSocketServer } from "ws";
import type { Server } from "./harness.js";

/** Whether a message starts with a Pong that has data; see docs/protocol.md. */
const answersNote = (message: Buffer) => message[0] === 5 && message[1] > 0;

export async function withoutSeals(server: Server): Promise<{ url: string }> {
  const proxy = http.createServer((request, response) => {
    const { method, headers } = request;
    const far = http.request(server.url + request.url, { method, headers }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode!, answer.headers)),
    );
    request.pipe(far.on("error", () => response.destroy()));
  });
  new WebSocketServer({ server: proxy }).on("connection", (near, request) => {
    const far = new WebSocket(server.url + request.url, near.protocol);
    near.pause();
    far.on("open", () => near.resume());
    near.on("message", (message) => far.send(message));
    far.on("message", (message: Buffer) => answersNote(message) || near.send(message));
    near.on("error", () => {}).on("close", () => far.terminate());
    far.on("error", () => {}).on("close", () => near.terminate());
  });
  proxy.on("connection", (socket) => socket.unref());
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  return { url: `http://127.0.0.1:${(proxy.address() as AddressInfo).port}` };
}
