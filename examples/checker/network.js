// A way to the server that the demo can cut, as a train's tunnel would.

import { once } from "node:events";
import net from "node:net";

/** @param {string} server */
export async function networkTo(server) {
  const { hostname, port } = new URL(server);
  /** @type {net.Socket[]} */
  const sockets = [];
  let isOnline = true;
  const relay = net.createServer((near) => {
    if (!isOnline) return void near.destroy();
    const far = net.connect(Number(port), hostname);
    sockets.push(near, far);
    near.on("error", () => far.destroy()).pipe(far);
    far.on("error", () => near.destroy()).pipe(near);
  });
  await once(relay.listen(0, "127.0.0.1").unref(), "listening");
  return {
    url: `http://127.0.0.1:${relay.address().port}`,
    /** @param {boolean} online */
    setOnline(online) {
      isOnline = online;
      if (!online) for (const socket of sockets.splice(0)) socket.destroy();
    },
  };
}
