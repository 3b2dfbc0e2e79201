# BC2: a commenter could creep into the writers' room

**Found by** somebody attacking the fix for BJ5.

**How it showed.** By reading, and then in a test. A commenter fills a book to 56 MiB, and keeps an old pin. Each new owner of the book, as after a
restart, gave it [BJ5](BJ5-a-returning-commenter-waits.md)'s overdraft again. That is a third of a MiB for each subject, with no end before 96 MiB, and writers stop at 64.

**Cause.** The overdraft is meant for weight that absent laptops keep, but was given for any weight.

**Fix.** A book that shows 56 MiB gives none. Its Seal says so by an odd weight, as a crowded one's does.

**What is left.** Where pins do make a book that heavy, each new owner still allows about a MiB, which then counts an eighth.

**Test.** `TestCommentersGetNoOverdraftInATextThatShowsAllItsWeight` in `internal/owner`.
