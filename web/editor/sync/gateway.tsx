// A company's gateway may stand before the service, and want a sign-in of its own. To a WebSocket that looks like an outage. And
// the editor loads from its service worker, so no reload would ever reach the gateway's page.

import { useEffect, useState } from "preact/hooks";
import { isFromService } from "../../src/api.js";
import { serviceUrl } from "../access/account.js";

const askEvery = 5000;

/** A redirect's status reads as 0. A gateway that only lacks a server says 404, or 502 and the like. */
const asksToSignIn = (answer: Response) => !isFromService(answer) && [0, 200, 401, 403, 511].includes(answer.status);

/** It is for while the laptop is not connected. It shows nothing unless a gateway is the cause. */
export function GatewayBanner() {
  const [isStopped, setStopped] = useState(false);
  useEffect(() => {
    const ask = () =>
      fetch(new URL("v1/sign-in", serviceUrl), { redirect: "manual", signal: AbortSignal.timeout(4 * askEvery) })
        .then(asksToSignIn, () => false)
        .then(setStopped);
    const timer = setInterval(ask, askEvery);
    return () => clearInterval(timer);
  }, []);
  if (!isStopped) return null;
  // The service worker does not keep that page.
  const signIn = () => void open(new URL("signed-in.html", serviceUrl), "_blank", "noopener");
  return (
    <div class="notice alarm" role="alert">
      <p>
        <b>Your network’s gateway wants you to sign in.</b> Your work stays on this laptop, and is sent once you have.
      </p>
      <button onClick={signIn}>Sign in</button>
    </div>
  );
}
