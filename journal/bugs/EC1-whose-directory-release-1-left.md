# EC1 (open): a default directory of 1.0 can go to another service at the same host

**Found by** somebody whose role is not recorded. It is what the fix for ED26 left.

**How it shows.** Under Node, 1.0 was used with `https://host/one/` and no `database`. The first start of this release is with
`https://host/two/`, for the same subject. That service gets the manuscripts, with any unsent edits, as it would have under 1.0. It is what is left of
[ED26](ED26-default-directory.md). Nothing is destroyed, and the option `database` gives the directory to the right service.

**Why no fix is possible.** 1.0 stored neither the address nor the token. So a laptop that wrote offline for `/one/` and one that wrote offline for
`/two/` leave the same directory. If both then start with `/two/`, one must send and the other must not. A manuscript that has synced is no better:
a service that knows neither its position nor its MAC may be the right one after it has lost its data, and must then be given the text.
The only other choice is to give the directory to nobody, which would strand the unsent edits of every laptop that has just one service.

**Test.** "a default directory that 1.0 filled for one service…" in `web/test/storage.test.ts`, marked as expected to fail.

**Narrowed in 1.2.** Only a service at the root of its host takes the directory. One under a path gets an error that says where to move it. To ask always would stop every Node laptop that comes straight from 1.0.

**Not built: asking the service.** A service that verifies a stored MAC is the right one. But that takes a message that proves it and offers nothing, and a state in which the directory is open, and sends nothing
until the answer has come, since a laptop may start offline. A directory that has never synced has no MAC, and would still have to be asked about.
