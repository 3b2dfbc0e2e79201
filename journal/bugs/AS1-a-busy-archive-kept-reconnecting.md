# AS1: a busy archive kept reconnecting

**Found by** the reader of what the code assumes of outside things.

**How it showed.** A node with 24 busy partitions opened a new connection to its bucket for a third of its requests.

**Cause.** All of a node's partitions pass at the same moment, and the S3 library keeps only 16 idle connections to a host.

**Fix.** It keeps up to 256, its bound for all hosts. They close after a minute of rest.

**Test.** `TestPartitionsThatPassTogetherKeepTheirConnections`: 272 connections, and now 48.
