# KN6: one absent laptop kept every image that was ever added and deleted

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**Cause.** The sweep waited for every pin up to the cut in which an image became unused.

**Fix.** An upload notes the newest cut, and the sweep ignores older pins. If a sweep finds the image's reference on older text, because
the edit got through long before the bytes, it lowers the note. Only visible text and versions now count as using an image.

That alone left one image of three in the case. The laptop had hung up a moment before a cut, and was granted it all the same. So an
upload also asks the owner which laptops with an unconfirmed grant have gone, and those do not count unless they ask again.

**Attacked.** With references that get through before their image. That lost the image, which 1.0 kept: see [BJ1](BJ1-an-image-after-its-reference.md).

**Tests.** `TestAnAbsentLaptopKeepsNoImageThatItNeverSaw` and `TestAnAbsentLaptopKeepsTheImagesThatItSaw` in `internal/api`.
