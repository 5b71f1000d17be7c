# Month headings, and dates in the search box

**Problem.** A grid of photos had no time axis, and `july 2016` found only names with those words. Both had to work for 2 million photos and on an offline phone, and saved rules had to keep their meaning.

## Where words become a rule

| Option | Verdict |
|---|---|
| Widen the meaning of a bare word in Java, and again in the phone's parser | Not built. `find 2016-07` in a script would list more files than 0.3.0 documents, and there would be two implementations to keep equal |
| A second API parameter, with the same two implementations | Not built. It serves only terminal users, who have `taken:` |
| **Translate in the page, before the request** | Chosen. One implementation; the device and the phone evaluate the same ordinary rule, and "Save as folder" shows it |

The rule is the typed words OR their reading as a kind and a date, so it never loses a match. `StoredTreePropertyTest` checks that, and that both evaluators agree.
The price is that `photos 2016` also finds `Photos/2021/IMG_2016.jpg`, under its own month.

A wrong guess: the translation needs no change to the language. A search that tests a kind lists no directory, so `taxes 2016` lost the directory `Taxes 2016`. Hence `show:directories`.

`holiday beach` missed `Holidays/` because a directory must have the whole word. A prefix match would change saved rules and make `car` find everything below `Carol`, so the page adds the plural or singular as a further term.
That doubles the scans of names.

## Month counts

The counts travel in the response that has the page, because a separate request could see another snapshot and put entries under the wrong heading. They are cached for as long as the listing's rows stay the same.
The layout is one section per month, found by binary search, so the scroller still holds only the visible cells.

Each month gets an equal share of the scrubber. With shares by photo count, a month of 100 among 2 million would have 0.03 of 700 pixels.

## Times

`TimelineBenchmark`, three runs on an idle 32-core AMD EPYC, in milliseconds. No alternative was timed.

| | On the device | Offline, in an unthrottled Chromium |
|---|---|---|
| First opening | 393, 313, 245 | 756, 695, 815 |
| Median jump | 55, 62, 53 | 223, 193, 246 |
| Worst of 20 jumps | 98, 123, 179 | 331, 285, 295 |
| `july 2016` | 180, 136, 152 | 1,004, 859, 1,080 |
| `photos 2018` | 222, 205, 240 | 1,244, 1,179, 1,603 |
| `holiday beach` | 60, 73, 69 | 1,376, 1,305, 1,426 |

The offline searches miss the target of 0.5 s. They were not profiled; the phone scans every name once for each word, and `holiday beach` has four.
