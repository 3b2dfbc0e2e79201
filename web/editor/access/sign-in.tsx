// Signing in with the publisher's identity provider: the authorization code flow with PKCE, and renewal by a refresh token.

import { LogOut } from "lucide";
import { ErrorResponse, UserManager, WebStorageStateStore, type User } from "oidc-client-ts";
import { useEffect, useState } from "preact/hooks";
import { fetchApi } from "../../src/api.js";
import { storageKeyFor } from "../../src/signatures.js";
import { hasExpired, payloadOf, readToken } from "../../src/token.js";
import { accounts, forgetTokens, linkTo, replaceProviderToken, serviceUrl, type Account } from "./account.js";
import { listen, Tool } from "../ui.js";

/** The answer of GET /v1/sign-in. */
interface Provider {
  issuer: string;
  audience: string;
  client_id: string;
  scope: string;
  params?: Record<string, string>;
  authorization_endpoint: string;
  token_endpoint: string;
  end_session_endpoint?: string;
}

/** Of the keys in localStorage under which the library keeps the provider's tokens. */
const sessionPrefix = "stet.session.";

let known: Provider | undefined;

/** Resolves with undefined if the server has no provider, and fails if it cannot be asked. */
export async function findProvider(): Promise<Provider | undefined> {
  if (known) return known;
  const response = await fetchApi(serviceUrl, "sign-in", {});
  if (!response.ok) throw new Error("The identity provider cannot be reached.");
  return (known = response.status === 204 ? undefined : await response.json());
}

async function manager(): Promise<UserManager> {
  const provider = await findProvider();
  if (!provider) throw new Error("This server has no identity provider.");
  const { issuer, authorization_endpoint, token_endpoint, end_session_endpoint } = provider;
  return new UserManager({
    authority: issuer,
    metadata: { issuer, authorization_endpoint, token_endpoint, end_session_endpoint },
    client_id: provider.client_id,
    scope: provider.scope,
    extraQueryParams: provider.params,
    redirect_uri: serviceUrl,
    post_logout_redirect_uri: serviceUrl,
    userStore: new WebStorageStateStore({ store: localStorage, prefix: sessionPrefix }), // it outlasts the tab
    automaticSilentRenew: false, // the client says when, and goes on trying while it is offline
    requestTimeoutInSeconds: 20,
  });
}

/** Of the tokens that the provider has issued, the one that is meant for the service. */
function tokenOf(user: User): string {
  const isForService = (token = "") => readToken(token) && [payloadOf(token).aud].flat().includes(known!.audience);
  const token = [user.access_token, user.id_token].find(isForService);
  if (!token) throw new Error(`The identity provider issued no JWT for the audience “${known!.audience}”.`);
  return token;
}

/** Leaves for the provider's page, which comes back to this address. */
async function signIn() {
  const doc = new URLSearchParams(location.hash.slice(1)).get("doc");
  await (await manager()).signinRedirect({ state: doc });
}

/** Takes the provider's answer out of the address, if that has one. Resolves with what went wrong, if anything did. */
export async function finishSignIn(): Promise<string | undefined> {
  const answer = location.href;
  if (!new URLSearchParams(location.search).has("state")) return;
  history.replaceState(null, "", serviceUrl);
  try {
    const user = await (await manager()).signinRedirectCallback(answer);
    const token = tokenOf(user);
    replaceProviderToken(token);
    history.replaceState(null, "", linkTo(readToken(token)!, (user.state as string | null) ?? undefined));
  } catch (error) {
    return (error as Error).message;
  }
}

/** Fired on the window when the provider has refused to renew a token. */
const sessionEnded = "stet.session-ended";

/** Returns the client's `getToken` for an account, if that has signed in with the provider. */
export const renewerFor = ({ subject, tokens }: Account) =>
  tokens.some((token) => readToken(token)?.isFromProvider) ? () => renew(subject) : undefined;

/**
 * Runs `work` under a lock that tabs share. A page that is left gives up its place in the queue: the browser may keep it
 * frozen for the Back button, and would then grant it a lock that it cannot release.
 */
async function inTurn<T>(lock: string, work: () => Promise<T>): Promise<T> {
  const left = new AbortController();
  const stopListening = listen(window, "pagehide", () => left.abort());
  try {
    return await navigator.locks.request(lock, { signal: left.signal }, work);
  } finally {
    stopListening();
  }
}

// Tabs take turns, since a provider may take a refresh token that is used twice for a stolen one.
function renew(subject: string): Promise<string> {
  const current = () =>
    accounts()
      .find((account) => account.subject === subject)
      ?.tokens.find((token) => readToken(token)?.isFromProvider);
  const old = current();
  return inTurn("stet.renewal", async () => {
    const renewed = current();
    if (renewed && renewed !== old && !hasExpired(renewed)) return renewed;
    const users = await manager();
    const user = await users.getUser();
    try {
      const isTheirs = user && readToken(tokenOf(user))?.subject === subject;
      if (!isTheirs || !user.refresh_token) throw new ErrorResponse({ error: "login_required" });
      const token = tokenOf((await users.signinSilent())!);
      // A provider need not send a new ID token, and the library then keeps the last.
      if (token === tokenOf(user)) throw new ErrorResponse({ error: "login_required" });
      if (old && !current()) {
        await users.removeUser();
        throw new Error("They have signed out meanwhile.");
      }
      replaceProviderToken(token);
      return token;
    } catch (error) {
      if (error instanceof ErrorResponse) dispatchEvent(new CustomEvent(sessionEnded, { detail: subject }));
      throw error;
    }
  });
}

export function SignInButton({ label = "Sign in" }: { label?: string }) {
  const click = () => signIn().catch((error) => alert(error.message));
  return (
    <button class="primary" onClick={click}>
      {label}
    </button>
  );
}

/** Asks the writer to sign in again once their token cannot be renewed. */
export function SessionBanner({ account }: { account: Account }) {
  const [ended, setEnded] = useState(false);
  useEffect(() => {
    setEnded(false);
    return listen(window, sessionEnded, (event: CustomEvent) => event.detail === account.subject && setEnded(true));
  }, [account.tokens.join()]);
  if (!ended) return null;
  return (
    <div class="notice unsent" role="alert">
      <p>
        <b>Your session has ended.</b> Your work stays on this laptop, and is sent once you have signed in.
      </p>
      <SignInButton label="Sign in again" />
    </div>
  );
}

/** Signing out forgets the tokens, and the key that signs comments. The laptop's manuscripts stay, since they may have unsent edits. */
export function SignOut({ account }: { account: Account }) {
  if (!renewerFor(account)) return null;
  const signOut = async () => {
    const users = await manager().catch(() => undefined);
    const id_token_hint = (await users?.getUser())?.id_token;
    for (const key of Object.keys(localStorage)) if (key.startsWith(sessionPrefix)) localStorage.removeItem(key);
    localStorage.removeItem(storageKeyFor(serviceUrl, account.subject));
    forgetTokens(account.subject);
    if (users && known?.end_session_endpoint) await users.signoutRedirect({ id_token_hint });
    else location.assign(serviceUrl);
  };
  return <Tool icon={LogOut} label="Sign out" onClick={() => void signOut()} />;
}
