# BA4: a revoked operator could still finish revoking another

**Found by** somebody attacking the fixes for AC5 and AC12.

**How it showed.** A thief's request to revoke the operator was waiting for the store when the operator revoked the thief. It was
stored afterwards, and answered with 201.

**Cause.** So that people can revoke their own token, this request is not ended by a revocation, and it tried again after a conflict.

**Fix.** Each try reads the log, checks the caller's token against it, and appends only at the end that it has read. Confirming a backup,
the only other request that outlived its token, now ends with it too; that has no test of its own.

**Test.** `TestARevokedOperatorCannotFinishRevokingAnother`.
