# HP5: a broken upload and its repeat counted as two images

**Found by** the test that cuts each call off at each write.

**How it showed.** A manuscript with one image said `images: 2` until the next sweep, and had that much less room.

**Cause.** An upload is charged before its first chunk is stored. A repeat that found no chunk was charged again. So were two uploads that began at once.

**Fix.** The usage's record lists the last 64 uploads that it has charged. Each is known by its image, and the place in that one's log at which it starts.

**Cost.** Up to 1.3 kB in that record. A repeat that comes after 64 other uploads is counted again, until the next sweep.

**Test.** `TestABrokenUploadAndItsRepeatCountAsOneImage`.
