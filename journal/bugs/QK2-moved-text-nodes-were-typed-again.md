# QK2: `editTree` typed moved text nodes again

**Found by** the tester of the API's fixes.

**How it showed.** A sentence's nodes were added to a distant paragraph. An offline correction stayed behind, and made "30" into "302".

**Cause.** CN1's fix moved only whole blocks.

**Fix.** Each character of an unchanged inline node that the patch deletes and inserts is moved too.

**Cost.** Two more passes over the text in a call that both deletes and inserts.

**Test.** `TestAnOfflineCorrectionGoesWithTheNodeThatEditTreeMoves`.
