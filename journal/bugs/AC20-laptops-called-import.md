# AC20: a commenter's laptops held up imports

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Each laptop that called itself `(import)` made a writer's import wait 10 s.

**Cause.** The queue of imports went by the name that a laptop gives itself.

**Fix.** The relay tells the owner which laptops come from outside, and the owner calls such a one `[import]`. Release 1.0 ignores
the added byte, so the hole stays only until both nodes are upgraded.

**Test.** `TestACommentersLaptopsDoNotHoldUpImports`.
