# LS20: a laptop that could not read its images said that all was saved

**Found by** the tester of laptops' storage.

**How it showed.** After one start with EMFILE on the images' database, `saved()` resolved while an image was only on the disk.

**Cause.** A failed listing was taken for an empty one, and never tried again.

**Fix.** While the store cannot be read, each manuscript counts one unsent image. It is opened again after a pause, and a second failure shows in the status.

**Cost.** `saved()` rejects while that lasts, even if there are no images.

**Test.** "while its images cannot be read…" in `web/test/database.test.ts`.
