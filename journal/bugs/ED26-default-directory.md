# ED26: two services at one host shared a directory under Node

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** One service received the other's manuscript.

**Cause.** The default directory was named after the host alone.

**Fix.** The name has the path too.

**Test.** "two services at one host have a default database each" in
`web/test/storage.test.ts`.

**Limits.** 1.0 did not record whose a directory was: [EC1](EC1-whose-directory-release-1-left.md).
