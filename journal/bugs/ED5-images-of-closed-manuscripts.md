# ED5: images were sent only while their manuscript was open

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** An image pasted offline was never sent, under "Saved". After a restore, `leave` deleted the only copy of
one.

**Cause.** A pasted image was filed as sent, only open manuscripts knew what they showed, and leaving did not ask the
service.

**Fix.** An image is unsent from when this laptop puts it in a text. The engine tells the tabs when a closed manuscript has
caught up, and which images it shows. Leaving is two steps: the text goes, and then each image once the service has it. A
start takes up the images of manuscripts that the laptop no longer holds, so a crash in between loses none.

**Test.** "an image that is pasted from another manuscript offline…" and "leaving a manuscript does not destroy the only
copy…" in `web/test/storage.test.ts`.

**Cost.** One request for each closed manuscript with images, whenever it catches up.

**Attacked.** With a 404 during a leave, which destroyed the image: [BL4](BL4-a-404-destroyed-unsent-images.md).
