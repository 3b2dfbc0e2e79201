# QZ3: a leaver who took its leaving back was shut out of the recovery

**Found by** the tester of the operator's tools.

**How it showed.** A laptop was told to keep its copy until the next backup. Its user opened the book while the service was lost. After the restore it neither offered its state nor saved, until the recovery ended.

**Cause.** Taking a leaving back gives up the key and its pin. A laptop with no pin does not offer a newer cut than the service's, though here the leavers' row keeps that cut.

**Fix.** The laptop notes on its disk that it held its newest cut, until it next catches up.

**Cost.** One flag in a laptop's identity, in format 5.

**Test.** `TestALeaverWhoWritesAgainOfflineTakesPartInTheRecovery`.
