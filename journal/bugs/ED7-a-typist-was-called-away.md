# ED7: the operator's page called a typist away

**How it showed.** Eve had typed for eight minutes, and Fay had left. Both were last seen "8 minutes ago". And all of one person's editors have one name, so a second laptop that was away hid behind the first.

**Cause.** A ledger has only the time of each laptop's last grant, which is refreshed at a cut or each six hours. The page read nothing else.

**Fix.** The list asks the owner which laptops are connected, for each manuscript in which one may be. Each name then says whether one is connected, how many of its pins are not, and since when. `stet stat` says it of each pin.

**Not chosen.** Logging each connection and its end would give exact times, at two entries for each reconnection of every laptop. So the time of one that has gone can still be six hours too early. `stet retire --silent-days` allows for that.

**Cost.** One call for each examined manuscript that somebody has opened in the last twelve hours, which loads its ledger at the owner.

**Tests.** `TestAConnectedLaptopIsToldFromOneThatHasGone`, and `web/test/operator.test.ts`.
