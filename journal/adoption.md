# What a developer and an operator need on the first day

The problem: tried as a publisher's developer and operator would, Stet had no page for its state, no way in from Yjs, an
untested guide, and nothing to deploy it with. This records the choices. None was a close trade-off in speed or size,
so each alternative below was reasoned about and not built.

## The operator's page (6bc48fb)

It is plain JavaScript in `web/static/operator`, over the public API. As a part of the editor it would have been missing
from a binary built without Node. Rendered on the server, it would have needed cookies, which the API has never had.

**Lag** had three candidates:

| measure | why not |
| --- | --- |
| the time since a follower last caught up | It is 100 to 200 ms on a healthy node, because it goes by heartbeats. |
| the leader's view of each follower | After an election it knows nothing of a silent one, which then seems a whole log behind. |
| **entries that another replica has applied and this one has not** | Chosen. It needs no state. Nodes are asked at slightly different moments, so a few entries are noise. |

Stored bytes count each group's furthest replica, so they stay right while a node is down. Measuring pins reads every
ledger and costs up to 200 cuts, so the page does that once, and again only on request.

The browser test found one bug. The first refused request signed out and aborted the others, whose half-read answers
then replaced the reason with "not JSON".

## Importing from Yjs (48808ba)

It is a command in the npm package, since Yjs itself is the only reader of its format that we would trust. It needs no
schema: y-prosemirror's XML has the types and attributes, and its suffix on a mark's name says which marks overlap. The one
thing that is missing is which unknown nodes are inline, and that is inferred from the whole document.

The judge is y-prosemirror's own reading, on random documents with every free Tiptap extension
(`STET_SCALE=25` on `web/test/yjs.test.ts`). Of 1,500, 1,408 read exactly the same. The other 92 had `ftp:` links, which
every import drops and reports; their text was the same.

We had guessed that every such link would be dropped. One inside an inline node's content was not, and so neither was a
`javascript:` link, there or on a block. The binding showed both, though any co-editor can write them. It no longer does.

## The guide

`make test-guide` takes every command and file from `docs/integrating.md`, and changes only the port. It takes about a
minute and needs the registry, so it is not in `make test`. The guide names Vite's major version, so that a new one cannot
break it unseen. There is no React entry in the package: React's own `use` and `useSyncExternalStore` are enough.

## Deployment (29d5018)

The old-disk guard decides the chart. A starting node is ready only when it has heard from its peers, so Kubernetes'
defaults (start in order, and give only ready pods a name) would never start a cluster. Hence `Parallel` and
`publishNotReadyAddresses`. There are no liveness probes: with three copies, a needless restart while another node is down
is an outage. The chart does not generate the secret, as a reinstall would then invalidate every token.

Writing the backup jobs showed that the documented `stet backup --every 24h` would fail from its second day, since
the token in the same page lasts 24 hours. The page now mints a long one, and the chart and the timer mint one for each run.

No container engine, Kubernetes or running systemd was at hand. `deploy/README.md` says what was checked instead.
