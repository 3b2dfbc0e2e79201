import "@fontsource-variable/literata/wght.css";
import "@fontsource-variable/literata/wght-italic.css";
import "./styles/style.css";

import { Menu } from "lucide";
import { render } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { connect, Signatures } from "../src/browser.js";
import { readToken } from "../src/token.js";
import {
  accounts,
  linkTo,
  route,
  serviceUrl,
  tokensKey,
  type Account,
  type Route,
  pinExpiryDays,
  markLimit,
} from "./access/account.js";
import { useGuestName } from "./access/guest.js";
import { engineFiles } from "./engine-files.js";
import { useLibrary } from "./library.js";
import { ignoreRepeatedPresses } from "./repeats.js";
import { Sidebar } from "./sidebar.js";
import { findProvider, finishSignIn, renewerFor, SignInButton } from "./access/sign-in.js";
import { listen, Tool } from "./ui.js";
import { GatewayBanner } from "./sync/gateway.js";
import { UnsentBanners, useUnsent } from "./sync/unsent.js";
import { Workspace } from "./workspace.js";

const laptopOptions = { ...engineFiles, url: serviceUrl, pinExpiryDays, markLimit };

function App({ problem }: { problem?: string }) {
  const [hasProvider, setHasProvider] = useState<boolean>();
  useEffect(() => void provider.then((found) => setHasProvider(!!found)), []);
  const [{ account, doc, broken }, setRoute] = useState(route);
  useEffect(() => listen(window, "hashchange", () => setRoute(route())), []);
  useEffect(() => {
    // A link that is opened in another tab renews this one too. The route may have changed since the page was last drawn.
    const renewed = (now: Route): Route => {
      const { account, doc } = now;
      if (!account) return now;
      const stored = accounts(doc).find(({ subject }) => subject === account.subject);
      return { doc, account: stored ?? (renewerFor(account) ? undefined : account) };
    };
    return listen(window, "storage", (event: StorageEvent) => event.key === tokensKey && setRoute(renewed));
  }, []);
  if (account && navigator.locks) return <Desk key={account.subject} account={account} doc={doc} />;
  if (hasProvider === undefined) return null;
  if (hasProvider && navigator.locks && !broken) return <SignInPage problem={problem} />;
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

const SignInPage = ({ problem }: { problem?: string }) => (
  <main class="blank">
    <img src="icon.svg" alt="" width="44" />
    <h1>{problem ? "You could not be signed in" : "Welcome to Stet"}</h1>
    <p>{problem ?? "Sign in with your publisher’s account."}</p>
    <SignInButton />
  </main>
);

function Desk({ account, doc }: { account: Account; doc?: string }) {
  const stet = useMemo(() => connect({ ...laptopOptions, token: account.tokens, getToken: renewerFor(account) }), []);
  useGuestName(account);
  const latest = useRef(account);
  latest.current = account;
  const signatures = useMemo(
    () => new Signatures({ url: serviceUrl, token: () => latest.current.token, storage: localStorage }),
    [readToken(account.token)?.name], // a new name needs a new certificate
  );
  useEffect(() => () => signatures.close(), [signatures]);
  const unsent = useUnsent(stet, account);
  const [listed, setListed] = useState(!doc);
  useEffect(() => {
    const stopGuarding = listen(window, "beforeunload", (event: Event) => stet.writing && event.preventDefault());
    return () => void stet.close().finally(stopGuarding);
  }, []);
  useMemo(() => stet.setToken(account.tokens), [account.tokens]); // before the manuscript that they are for is opened
  useEffect(() => {
    document.title = doc ? `${doc} · Stet` : "Stet";
    setListed(!doc);
  }, [doc]);
  const onClosed = useRef<() => void>(undefined);
  const library = useLibrary(stet, account, doc, () => {
    location.hash = linkTo(account);
    return new Promise((resolve) => (onClosed.current = resolve));
  });
  const menu = <Tool icon={Menu} label="Manuscripts" class="menu" onClick={() => setListed(true)} />;
  return (
    <div class={listed ? "desk listed" : "desk"}>
      <Sidebar library={library} unsent={unsent} onChoose={() => setListed(false)} />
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
          onClosed={() => onClosed.current?.()}
        />
      ) : (
        <main class="blank">
          <h1>Choose a manuscript</h1>
          <p>Any that you open is kept on this laptop, so you can go on with it offline.</p>
          {!!unsent?.length && <GatewayBanner />}
          <UnsentBanners account={account} unsent={unsent} />
        </main>
      )}
    </div>
  );
}

ignoreRepeatedPresses();
const provider = findProvider().catch(() => undefined);
void finishSignIn().then((problem) => render(<App problem={problem} />, document.body));

// The kept page's content security policy names the provider. A new address has the worker fetch the page again.
void provider
  .then((found) => navigator.serviceWorker?.register(`service-worker.js${found ? `?${found.token_endpoint}` : ""}`))
  .catch((error) => console.warn("The editor will not load offline:", error));
