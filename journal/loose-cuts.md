# Loose cuts

A book with any deletion is cut every ten minutes, so that the deleted text leaves the disks. At 0.35 to 2.1 s each, 10,000 open books needed 6 to 36 cores for that alone.
Nearly all of it was block sorting, which the next cut undid. So a busy book is now stored with quick codecs, and packed tightly by the cut that finds it at rest.
