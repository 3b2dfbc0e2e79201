# Do real power cuts lose a confirmed file?

Large records are now files of their own, beside Pebble's log. Killing a process on one machine keeps the page cache, so no test
there can miss a sync of those, except the simulator's, whose disk is our own model. Only a machine whose unsynced writes really vanish can tell.

**The question:** with six store nodes in three zones and the archive on, does a power cut of one node, of a zone, or of all at once lose an edit,
an import, an image or a version that was confirmed? Six is the fewest at which a zone is more than a node. A seventh machine has the laptops and the bucket.
