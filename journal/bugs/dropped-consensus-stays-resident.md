# A dropped consensus stayed in a phone's memory

Status: fixed

**Found by** `TestPeakMemoryWith6000Relays`, which read 25.1 MB on a busy machine.

**How it showed.** The smallest app passed its promised 25 MB in about one run of ten.

**Cause.** A client drops its previous consensus before it builds the next, so as to hold two and not three. But nothing had collected the dropped one yet, so the next took fresh pages.

**Fix.** With 2,000 relays or more, the client collects garbage once at that point. In ten runs of each, side by side on a busy machine, the peak fell from 23.3–25.3 MB to 21.4–23.6. The test has epochs of a second, so some of that gain may not hold for real ones, which we did not measure.

We also looked at the program's 11 MB of code and at 0.25 MB of compiled patterns, and found nothing large to take out.

**Test.** The test is unchanged. Without the fix it fails only by chance.

**Cost.** The app's heap is collected once more in each epoch. Go already does so every two minutes.
