# Five small holes around revoking, retiring and signing in

**Found by** the testers of this release, as leads from reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `revoke --id` confirmed a token that was cut short, and revoked nothing. | Only a whole token was told from an id. | The service refuses any part of one, and the editor's addresses. | `TestAPartOfATokenIsNotTakenForAnID` |
| `retire --subject "" --silent-days 0` retired everybody. | An empty name was taken for none. | The command and the API refuse it. | `TestAnEmptyNameDoesNotRetireEverybody` |
| Negative `--pin-limit`, `--keep-versions` and `--erase-within` were taken. | No check. | They are refused. | `TestNegativeLimitsAreRefused` |
| A log that was not read dropped revocations, which a restore reads there. | All lines were alike. | Those always wait. A server keeps them all in memory anyway. | `TestALogThatIsNotReadKeepsRevocations` |
| The editor sent no OpenID nonce. | It relied on PKCE, which a provider may ignore. | It sends one, and the library checks it. | `web/test/sign-in.test.ts`, whose provider demands one |

They cost nothing.
