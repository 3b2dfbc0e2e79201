import "@fontsource-variable/literata/wght.css";
import "@fontsource-variable/literata/wght-italic.css";
import "./style.css";

import { Menu } from "lucide";
import { render } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { connect, Signatures } from "../src/browser.js";
import { accounts, route, serviceUrl, tokensKey, type Account, pinExpiryDays, markLimit } from "./account.js";
import { Sidebar } from "./sidebar.js";
import { listen, Tool } from "./ui.js";
import { UnsentBanners, useUnsent } from "./unsent.js";
import { Workspace } from "./workspace.js";

function App() {
  const [{ account, doc, broken }, setRoute] = useState(route);
  useEffect(() => listen(window, "hashchange", () => setRoute(route())), []);
  useEffect(() => {
    // A link that is opened in another tab renews this one too.
    const renew = () =>
      setRoute({ doc, account: accounts(doc).find(({ subject }) => subject === account?.subject) ?? account });
    return listen(window, "storage", (event: StorageEvent) => event.key === tokensKey && account && renew());
  }, [account, doc]);
  if (account && navigator.locks) return <Desk key={account.subject} account={account} doc={doc} />;
  return (
    <main class="blank">
      <img src="icon.svg" alt="" width="44" />
      <h1>
        {!navigator.locks ? "This page needs HTTPS" : broken ? "This link is damaged" : "You need a link to sign in"}
      </h1>
      {navigator.locks ? (
        <p>
          Open the link that somebody shared with you, in full. If this is your own server, <code>stet serve</code>{" "}
          prints one when it starts.
        </p>
      ) : (
        <p>Browsers keep work safe offline only for pages that are served over HTTPS or from localhost.</p>
      )}
    </main>
  );
}

function Desk({ account, doc }: { account: Account; doc?: string }) {
  const stet = useMemo(() => connect({ url: serviceUrl, token: account.tokens, pinExpiryDays, markLimit }), []);
  const latest = useRef(account);
  latest.current = account;
  const signatures = useMemo(
    () => new Signatures({ url: serviceUrl, token: () => latest.current.token, storage: localStorage }),
    [],
  );
  useEffect(() => () => signatures.close(), []);
  const unsent = useUnsent(stet, account);
  const [listed, setListed] = useState(!doc);
  useEffect(() => () => void stet.close(), []);
  useMemo(() => stet.setToken(account.tokens), [account.tokens]); // before the manuscript that they are for is opened
  useEffect(() => {
    document.title = doc ? `${doc} · Stet` : "Stet";
    setListed(!doc);
  }, [doc]);
  const menu = <Tool icon={Menu} label="Manuscripts" class="menu" onClick={() => setListed(true)} />;
  return (
    <div class={listed ? "desk listed" : "desk"}>
      <Sidebar stet={stet} account={account} unsent={unsent} current={doc} onChoose={() => setListed(false)} />
      <div class="scrim" onClick={() => setListed(!doc)} />
      {doc ? (
        <Workspace
          key={doc}
          stet={stet}
          signatures={signatures}
          account={account}
          name={doc}
          menu={menu}
          unsent={unsent}
        />
      ) : (
        <main class="blank">
          <h1>Choose a manuscript</h1>
          <p>Any that you open is kept on this laptop, so you can go on with it offline.</p>
          <UnsentBanners account={account} unsent={unsent} />
        </main>
      )}
    </div>
  );
}

render(<App />, document.body);
navigator.serviceWorker
  ?.register("service-worker.js")
  .catch((error) => console.warn("The editor will not load offline:", error));
void navigator.storage?.persist(); // or the browser may clear unsent edits when its disk is full
