# KN153: anybody could read the metrics

**Found by** the reader of the documents, which admitted it.

**How it showed.** The chart's ingress passed `/metrics`, and the units served it on every address.

**Cause.** The handler checked nothing.

**Fix.** Every node serves it only to private networks, or those in `--metrics-from`, and never to a request that a proxy has marked as passed on.
A token was the other choice. It would have stopped every existing scraper, and given each an operator's rights.

**Cost.** A scraper with a public address must be listed. A proxy on a private network that sets no header must still hide the path.
`/healthz` and `/readyz` stay open, for probes.

**Test.** `TestMetricsAreNotPublic`.
