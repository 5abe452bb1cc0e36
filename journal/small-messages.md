# Which legs a small message takes, and how many middles

## The problem

Striped over four legs, a message waits for the slowest. Legs differ by up to 200 ms in distance,
because relays may not be chosen by location.

## Options

Commit `c50399c` has each behind a switch. The scenario is `peak`, seed 2, 30 s.
All runs are the referee on a quiet 32-core machine, one run a row, and valid unless marked. Paths are drawn anew in each run, which alone moves p50 and p99 by 10 to 30 ms.

| rule | small p50 | p99 | p99.9 | attachment p50 / p99 | wire bytes per payload byte |
| --- | --- | --- | --- | --- | --- |
| four middles, weighted split | 332 | 645 | 722 | 842 / 6,329 | 4.61 |
| four middles, quickest leg (fixed window) | 241 | 523 | 608 | 794 / 5,322 | 4.61 |
| four middles, quickest leg (with naps) | 241 | 515 | 615 | 764 / 3,506 | 4.59 |
| four middles, two quickest legs | 241 | 511 | 605 | 786 / 19,993 | 4.95 |
| one middle, drawn by share | 288 | 652 | 744 | 952 / 15,564 | 4.57 |
| Tor `-nodelay` | 297 | 765 | 1,147 | 1,169 / 11,544 | 4.78 |

The plain default's own run in this batch was invalid, so two near neighbours stand for it.
Attachment p99 here mostly shows whether a heavy user drew a slow exit.

## The choice

The quickest leg, once, of four.

- The weighted split is worse than one middle, as feared.
- Sending twice gains nothing measurable, because links already repair losses and the entry moves a
  cell off a silent link. It costs 7% of all bytes, which is more than our whole lead over Tor.
- The three extra middles buy 47 ms at p50 and 130 ms at p99, nearly all of it distance: the floor's
  p99 falls from 620 to about 500. They also let an attachment avoid a slow middle. They cost under
  1% of bytes, and four relays that see the entry and the exit.

A message does take every leg while none has been timed, and when it is resent. Tiers get a handicap
of 12, 5, 2 and 0 ms, slowest first, so that a tie goes to the larger relay. One effect is that the
slowest relays carry about half of the load that their weight predicts, since chat mostly avoids them.
