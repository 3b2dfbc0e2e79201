# Upgrades

## The problem

A laptop can be away for weeks with unsent edits, so it will meet a server of a later release, and a later release of
the application will open its database. Before 9b28227:

- Each end knew exactly one version. A server answered any other with HTTP 400, which a browser hides from its page, so
  the editor would have said "Offline" for ever.
- Store nodes had no version on their connections at all. A relay's link had one, compared for equality.
- The golden samples (`testdata/v3.*`) held single records, and only those of the current version are read. Raising
  `wire.Version` would have made new samples and passed every test, while stranding every laptop.

## Agreeing on a version

| between | chosen | not chosen |
| --- | --- | --- |
| laptop and server | WebSocket subprotocols, which already are a list to choose from | a range in the first frame: a second mechanism, and the frame's own encoding could never change |
| nodes | TLS's ALPN, in `internal/transport` | a range in each hello: there are three kinds of connection, and a store's client sends no hello |

Neither adds a round trip or a byte to any message. With no version in common the server accepts the laptop's own
subprotocol, and sends one refusal whose bytes are fixed for good. That is the only way to get a reason to a browser's page.

A server that is starting gives up only if every store address that it was given is incompatible. Otherwise one node on
the wrong release could stop servers from restarting.

## When a new format may be written

Two designs were considered. Only the second is in use, and it is a rule with no code behind it yet, since there is no
second format.

1. **A cluster version,** stored in the layout and raised by an operator's command once all nodes are new. A format then
   takes one release. But editing servers have no roster, so "all nodes" cannot be known, and after the command there is
   no way back.
2. **Read in one release, write in the next.** The release that writes drops the node protocol version of those that
   cannot read, so the handshake enforces the rule. No state and no command, and one can always go back one release. The
   cost is that a format takes two releases, and that a rolling upgrade cannot skip one.

## Showing that an old client is served

The first plan was to record a conversation and replay it. Reading the protocol ended that: an owner draws a random term
when it takes a manuscript up, and pushes name it, so a replay would have to rewrite the recording with today's codec.
And it would say nothing of whether the old client can read the answers.

So the samples include the real client: the npm package's Node entry and its engine. That is 1.5 MB for each release with
Brotli (7.6 MB before); all the other samples are about 0.1 MB. Go's client runs the same state machine. Building the old
client from a tag would cost no space, but fails in a shallow clone or a source archive.

The browser's sample is IndexedDB's records and not a profile, because a profile belongs to one origin, port included,
and to Chromium's own version.

## What was run

| check | result |
| --- | --- |
| a lone directory, three store directories, a backup, and the SQLite, LevelDB and IndexedDB laptops, against readings written by hand | exact, with no fallback |
| the Go samples with the clock 400 days on (`time.Now` replaced through `go build -overlay`) | the same |
| two frame kinds swapped at both ends, as a careless later change | today's client passes, and the stored client fails, as it should |
| a rolling upgrade of 3 stores and 2 servers in 9 restarts, two of them back, under three typists | 2,575 words, each once and in order; 22 s |
| the same with `-previous`, from the release binary of 9b28227 to main ten commits later | 2,284 words, likewise |
| `make release` | six archives of 11.5 to 12.7 MB, and a package of 2.2 MB |
| its Linux binaries, on amd64 and on arm64 under QEMU | serve, import, cut, export and the embedded engine work |

The second build in the rolling upgrade is this code linked with wider ranges. It shows the handshakes and the restarts,
and not that any real change of format is handled. The macOS and Windows binaries have never been run. Reading the code
for them found that saving the secret synced its directory, which Windows refuses; `stet serve` would have failed at once.

Still open: tabs share one engine, and their messages carry no version. Our editor's service worker keeps all tabs on one
release. An application without one can mix releases, so those messages may only be added to, and no test holds them to that.

A wrong guess: one test took 45 s, and image retries were suspected. It was `assert.ok` without a message inside
`eventually`. At its first failure Node parses the source for the expression, and tsx has put that on one line.

## Only Go and Node

`make test` installed Chromium with `apt-get` as root, and failed for anybody else. One test also needed `diff3`.

| browser | verdict |
| --- | --- |
| Playwright's or Puppeteer's download | from another host than the registry, and it needs system libraries that only root installs |
| skipping the browser tests | honest, but leaves the editor untested just where a stranger first tries it |
| `@sparticuz/chromium` from npm | chosen: 70 MB, with its own NSS and a font, so it needs only the C and GCC runtime libraries. Only Linux on x86-64 |

It has its own lock file, so it is fetched only on a machine with no Chromium. Elsewhere with no browser, the tests that
need none run, and the last line says what was skipped. The comparison with `diff3` is skipped without it.

In 1.2 Debian's own build replaced that one, which a third party repackages. `apt-get` downloads without root if it is given folders of its own, and `dpkg-deb` unpacks.
The cost is that other systems must install a browser themselves. Two files of browser tests passed with it in a minimal Debian 12, as `nobody`.

Both targets were tried in a fresh clone of b5fd7d5, as an unprivileged user with empty caches, on 8 busy cores. The PATH
had only Go, Node, `make`, `sh` and seven basic tools such as `rm` and `grep`. `make run` worked. `make test` lacked
nothing, but failed after 614 s: all 41 Go packages passed, and 103 of the 106 web tests. The three others, in
`find.test.ts`, `names.test.ts` and `review.test.ts`, waited in vain for the editor, for 140 s in all. The first was
out of date, and e0db301 mended it. The other two passed when run again in that clone, so they are intermittent; their
cause was not found.
