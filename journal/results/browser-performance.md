# How fast the editor is

> These runs were of code from before 1.0. [The current results](../../docs/results.md#the-editor) replace them.

The targets, on the full-size manuscript of 600,000 characters: it opens within 2 s, and a keystroke is painted within
30 ms at p99, also during cuts. **With ordinary marks both are met on a calm machine.** On a busy one, one run in three
missed the second (32.2 ms). With all 250,000 marks visible, one run in three missed it even on the calm machine, and the
very first opening takes over 2 s.

```sh
make browser-tools && cd web && npm run bench -- --seed 101 --opens 3     # or: make bench-browser
```

Times are in ms. The code is d3256a9, in Chromium 156 drawing in software, on a shared Xeon of 32 cores. `load` is its
load average at the end of the run. The seeds were not used while tuning.

| marks | seed | load | first open | open | key p50 / p99 / max | with cuts | p99 to the screen | all bold |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| history | 101 | 16 | 850 | 584 to 608 | 9.9 / 18.1 / 36.6 | 12.5 / 20 / 24 | 24, 24 | 863 |
| history | 102 | 9 | 893 | 646 to 705 | 12.8 / 21.3 / 39.7 | 10.5 / 20.2 / 27.7 | 24, 24 | 699 |
| history | 103 | 4 | 699 | 500 to 570 | 9.4 / 16.1 / 25.9 | 10.2 / 19.9 / 22.6 | 16, 24 | 645 |
| visible | 101 | 17 | 2,484 | 1,378 to 1,685 | 16.4 / 30.6 / 86.5 | 22 / 40.2 / 57.9 | 32, 40 | 6,008 |
| visible | 102 | 6 | 2,365 | 1,466 to 1,528 | 16.7 / 28 / 44.4 | 15.4 / 26.6 / 34.2 | 32, 32 | 4,541 |
| visible | 103 | 2 | 2,166 | 1,475 to 1,622 | 14.9 / 25.7 / 37.6 | 16.7 / 27 / 34 | 24, 32 | 4,458 |

The download is 2,062 kB gzipped: 1,794 for the engine, 162 for the editor and 106 for fonts.

[The journal](../browser-speed.md) has the same seeds at a load of 21 to 41, and what was tried.

## What is measured

- **Open** is from the start of navigation, in a newly started browser, to the end of the first frame with the text.
  **First open** also downloads the editor and the manuscript, over loopback.
- **A key** is from its event's time stamp until the page's thread has painted the first frame that has its change. That
  includes waiting behind other work and for the frame. 500 keys are sent open-loop, 15 a second, in five places, with
  Enter and Backspace among them. None is left out as a warm-up; the first is usually the slowest, as its code is cold.
- **With cuts**, a co-editor edits ten times a second, and the server cuts every two seconds.
- **To the screen** is the browser's own figure (Event Timing), without and with cuts. It adds drawing and presenting the
  frame, and the browser rounds it to 8 ms.
- **All bold** is Ctrl+B on the whole selected book, until it is painted.

Each run checks the page's text against the never-compacted replay. `--trace` leaves Chromium traces in `out/`.

## The price

In a manuscript of over 50,000 characters, only paragraphs near the screen or the cursor are drawn. A screen reader sees
only those. The browser's find searches the rest and goes to the match, but the match loses its highlight when it is drawn.
