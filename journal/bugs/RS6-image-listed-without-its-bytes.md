# RS6: two tabs could leave an image listed without its bytes

**Found by** somebody whose role is not recorded.

**How it showed.** One tab removed an image while another marked it as sent. The laptop then believed that it had the image, and never fetched it for use offline.

**Cause.** Changing what is known of an image wrote its row whether or not the bytes were still there.

**Fix.** Both stores look for the bytes in the same step, and list nothing without them.

**Test.** "an image that one tab has removed is not listed again…", in web/test/tabs.test.ts.

**Cost.** One more look at a key for each such write.
