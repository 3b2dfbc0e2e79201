# Four small holes around revoking and retiring

**Found by** the testers of this release, as leads from reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `revoke --id` confirmed a token that was cut short, and revoked nothing. | Only a whole token was told from an id. | The service refuses any part of one, and the editor's addresses. | `TestAPartOfATokenIsNotTakenForAnID` |
| `retire --subject "" --silent-days 0` retired everybody. | An empty name was taken for none. | The command and the API refuse it. | `TestAnEmptyNameDoesNotRetireEverybody` |
| Negative `--pin-limit`, `--keep-versions` and `--erase-within` were taken. | No check. | They are refused. | `TestNegativeLimitsAreRefused` |
| A log that was not read dropped revocations, which a restore reads there. | All lines were alike. | Those always wait. A server keeps them all in memory anyway. | `TestALogThatIsNotReadKeepsRevocations` |

They cost nothing.

**Tried and undone.** A fifth lead was that the editor sends no OpenID nonce. With one, nobody could sign in at a provider that does not echo it.
The code flow makes it optional, and PKCE, which the editor uses, already ties the code to its browser.
