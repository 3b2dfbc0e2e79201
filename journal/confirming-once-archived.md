# A write through the API waits for the archive

**The problem.** Laptops bring typed edits back after a restore. Nobody brings back an import, a version or an image (KN130). One writer's images also
outran the archive by 20 s (RK1).

| option | result |
| --- | --- |
| Answer at once, as in 1.2 | A small import took 57 ms, and a lost cluster could take it. |
| More uploads at a time | Not built. It moves the rate at which writers outrun the archive, and costs memory. |
| **Wait for a pass, which the write prompts** | The import takes 118 ms. A writer cannot get ahead by more than its calls under way. |
| Answer 503 while the archive is out of reach | Not built. An outage of the bucket would stop every backend. |

Those are medians of 31 imports in a row, with `stet serve` and a directory, on a machine that was heavily loaded; with no archive it was 39 ms.
Passes are at least 100 ms apart, so one caller makes at most ten writes a second to a partition. Calls side by side share a pass.
A bucket adds two of its round trips. Keystrokes do not wait.

If the partition's last pass has failed, or it is 30 s behind, the answer comes at once, with `Stet-Archived: false`. So it does after 15 s of waiting.

**The worst case is many small writes to a slow bucket.** RK1's 1,500 images, four at a time, with 160 ms for each request, took 10 s, and now take 196 s on a
loaded machine. At first the four writers fell into two groups, each waiting out the other's pass. So a pass now gives those whom the last one answered a moment to rejoin.
