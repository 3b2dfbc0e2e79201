# Presence in the load, and the baseline

**The load flattered the cluster.** The editor announces its cursor with every key, and no laptop of the load ever did.
The commit "Have the load's laptops send presence as the editor does" changes no product code, and is the baseline for the speed work that follows.
