import "@fontsource-variable/literata/wght.css";
import "@fontsource-variable/literata/wght-italic.css";
import "./style.css";

import { Menu } from "lucide";
import { render } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { connect } from "../src/browser.js";
import { route, writerName, type Account } from "./account.js";
import { Sidebar } from "./sidebar.js";
import { listen, Tool } from "./ui.js";
import { Workspace } from "./workspace.js";

function App() {
  const [{ account, doc, broken }, setRoute] = useState(route);
  useEffect(() => listen(window, "hashchange", () => setRoute(route())), []);
  if (account && navigator.locks) return <Desk key={account.id} account={account} doc={doc} />;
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
  const options = {
    url: new URL(".", location.href).href,
    token: account.token,
    name: writerName(account),
    database: `stet-${account.id}`,
  };
  const stet = useMemo(() => connect(options), []);
  const [listed, setListed] = useState(!doc);
  useEffect(() => () => void stet.close(), []);
  useEffect(() => stet.setToken(account.token), [account.token]);
  useEffect(() => {
    document.title = doc ? `${doc} · Stet` : "Stet";
    setListed(!doc);
  }, [doc]);
  const menu = <Tool icon={Menu} label="Manuscripts" class="menu" onClick={() => setListed(true)} />;
  return (
    <div class={listed ? "desk listed" : "desk"}>
      <Sidebar stet={stet} account={account} current={doc} onChoose={() => setListed(false)} />
      <div class="scrim" onClick={() => setListed(!doc)} />
      {doc ? (
        <Workspace key={doc} stet={stet} account={account} name={doc} menu={menu} />
      ) : (
        <main class="blank">
          <h1>Choose a manuscript</h1>
          <p>Any that you open is kept on this laptop, so you can go on with it offline.</p>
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
