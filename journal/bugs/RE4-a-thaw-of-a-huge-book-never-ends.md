# RE4: on a huge book, a laptop with a cold pin never saved

**Found** by the tester of the core. Release 1.2 has it too.

**How it showed.** A laptop returned with one word to a book of 24 MiB, and was not saved after 465 s. A newcomer's first edit took 25 s.

**Cause.** A thaw is charged to whoever waits for it, by the snapshot's size. From about 14 MB that slowed the laptop for longer than its turn. It then asked again, and was charged again.

**Fix.** One thaw costs at most 8 s, which is within a subject's burst. The laptop was then saved after 2.1 s, and the newcomer at once. The other option, a turn that waits for a slowed
laptop, would let one subject hold up every other's return.

**Cost.** A subject can ask for thaws of a snapshot over 8 MB as often as for one of that size.

**Test.** `TestOneThawOfAHugeBookSlowsNoLaptop`.
