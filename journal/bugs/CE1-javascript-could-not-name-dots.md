# CE1: JavaScript could not send images for a manuscript named "." or ".."

**Found by** somebody whose role is not recorded.

**How it showed.** Such a manuscript synced, but its images stayed unsent for good (D78). The editor's other calls for it went to other paths too:
those for the versions of "." were about a manuscript named "versions".

**Cause.** A URL takes those names for steps in its path, even if they are escaped. Go's client sends them as they are, and `fetch` cannot.

**Fix.** The API also takes them with a tab after them, which no name has. All JavaScript makes its paths with `pathOf`.

**Test.** "images of manuscripts that are named with dots or a slash alone reach co-editors", in web/test/files.test.ts.

**Cost.** None. A server of 1.0 refuses that spelling, and the image waits on the laptop.

**Attacked.** By reading: every path that JavaScript makes, every route's name, and the comments of such manuscripts. No valid name has a tab, and access is checked on the name without it.
