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

That rule gave slow tiers a handicap of up to 12 ms, and left their relays half idle. The next part replaces it.

## Every relay does its share

### The problem

With the quickest leg and its handicap, relays of 1-5 Mbit/s ran at 0.35 to 0.5 of the network's use. The aim is 0.8 for
every band, with the warm p99 within a tenth of distance. Even an exact split gives the slowest band only 0.91, since its
relays are middles and the exits are scarcer.

All figures here are `go run ./bench/replay`, one run a seed. *Band* is the least used band over the network's use.
*Ratio* is the p99 over the p99 of distance. Distance comes in steps of up to 100 ms, and the ratio jumps when a step lies
near the 99th percentile, so it varies by about 0.05 between runs of one seed.

### Options

| rule | commit | `chat`: band | ratio | `peak`: band | ratio |
| --- | --- | --- | --- | --- | --- |
| the quickest leg | `6f6a424` | 0.47, 0.35, 0.36 | 1.11, 1.12, 1.13 | 0.49, 0.48, 0.48 | 1.05, 1.02, 1.07 |
| bulk makes up for chat | `55b3e6e` | 0.34, 0.45 | 1.08, 1.10 | 0.77, 0.80 | 1.03, 1.06 |
| that, and chat shared among near legs (kept) | `a51c421` | 0.96, 0.90, 0.94 | 1.04, 1.07, 1.04 | 0.84, 0.89, 0.80 | 1.05, 1.09, 1.04 |

The first two rows are runs of 15 to 40 s. Sharing chat alone left `peak` at 0.55 to 0.67. So neither design serves both
loads, and both are kept. The cost on `peak` is in the wait beyond distance: 9, 29 and 71 ms before (p50, p90, p99), and 12, 37 and 95 now.
The median attachment takes about 7% longer.

- **Chat** takes turns among the legs within 12 ms of the quickest. At 6 ms the band fell to 0.75.
- **The busiest users** write too much to be chat, so their cells were striped and waited for the slowest leg. They send
  29% of `chat`'s messages. Keeping them to the near legs took their median excess from 97 to 30 ms.
- **Bulk** left in a burst, and had gone by the fast legs before a slow one had sent two cells. A slow leg may now keep
  a backlog, and is offered more turns. A fixed 300 ms overflowed the receiver's cache on a short path, and a transfer fell
  from 62 to 9 Mbit/s. So the sender, which knows its round trip and window, sets it.

### Every run of the kept rule

Seeds 21-24 are at `3cca031`, and the others at `a51c421`.

| scenario | seeds | band | ratio |
| --- | --- | --- | --- |
| `peak` | 21-24, 41-43 | 0.83 0.87 0.91 0.89 0.84 0.89 0.80 | 1.06 1.07 1.11 1.12 1.05 1.09 1.04 |
| `peak`, load 0.8 | same | 0.86 0.90 0.89 0.82 0.89 0.88 0.93 | 1.09 1.05 1.13 1.10 1.06 1.11 1.07 |
| `chat` | same | 0.85 0.94 0.91 0.92 0.96 0.90 0.94 | 1.06 1.07 1.03 1.08 1.04 1.07 1.04 |
| 240 relays: `peak`, 20 s; load 0.8, 15 s | 21 | 0.85; 0.86 | 1.07; 1.24 |
| 240 relays: `chat`, 8 s | 21, 41 | 0.97 0.98 | 1.34 1.12 |
| 24 relays of median 6 Mbit/s, only chat | 1 | 0.69 | 1.03 |

With 240 relays the tail is a few of the busiest users at small exits that they fill, which no choice of leg mends. The
quickest leg had 1.05 and 1.11 on seed 21, with other paths. Shorter runs while tuning had bands down to 0.75, and ratios up to 1.26.
At load 0.55, `chat`'s p99 was 508 to 801 ms on nine seeds, and that of users with under 20 messages a second at most 751 ms.

The referee agrees, in runs of 12 s on a quiet machine (seeds 911-913, `be7f440`). Its p99 on `peak` is 7 to 56 ms above the release's.
In three testnet runs the ratio was 1.20, 1.09 and 1.10 on `peak`, and 1.09, 1.10 and 1.11 on `chat`.

| scenario | system | use of 1-5 Mbit/s links / of all, % | small p99, ms | wire bytes per payload byte |
| --- | --- | --- | --- | --- |
| `peak` | `8b727a2` | 19/41, 20/40, 21/42 | 609, 704, 543 | 4.61 |
| | now | 39/40, 43/40, 37/42 | 665, 711, 585 | 4.65 |
| `chat` | `8b727a2` | 21/49, 24/49, 19/49 | 632, 726, 603 | 6.33 |
| | now | 44/45, 50/45, 50/45 | 666, 715, 587 | 5.96 |

### What failed

- Counting a leg's queue twice shortened the busiest users' tail on `chat`, and lengthened everyone's on `peak` at load 0.8,
  where the queue is the exit's and only the legs in use show it.
- Remembering a leg's usual or worst queue lowered the band to 0.62-0.67 on some seeds, and shortened no tail.
- Keeping far users on fast relays changed nothing. Nor did answering on the leg that the message came by.
- Wrong guess: that the split made attachments slow at load 0.8. Their median was 1.69 s with and without the backlog. It was
  1.47 s without the reserve on slow ends, whose traffic goes to exits that are already full, but their p99 then rose from 16 to 27 s.

## The slowest 2%, hop by hop

### The problem

The rule above kept the bands and missed the p99. A temporary build stamped every cell at each queue, sending and arrival,
and drew keys and paths from the seed, so that two rules met the same paths. Its *ratio* leaves out each cold stream's first message,
which the replay's summary includes. Runs last 20 s for `peak`, 15 at load 0.8 and 10 for `chat`; with 240 relays, 12, 10 and 6.

| cause | its mean in the slowest 2% | remedy |
| --- | --- | --- |
| A busy user's cells were bulk, and waited at slow middles | 100 to 170 ms on `chat` with 240 relays | They are chat, and the relay passes a middle that they would crowd (`7fbe1e1`). |
| One loss on a home line holds up all of a busy stream | 25 to 35 ms there | Busy streams take the fastest tier among the near legs. |
| Far users took detours, or legs that were not yet timed | 3 to 10 ms | They allow 4 ms and are timed before use. The others lean to the slow tiers. |
| A queue under the controller's target stood in full exits' lines | 40 ms on `peak` at load 0.8 | Grants drain it (`3b82855`), which leaves 25 to 35 ms and costs 1% of goodput. |
| A user writes more than a slow exit has left | 0.1 to 3 s | None was kept: see below. |

The wait for a fuller cell and the scheduler's turns cost under 2 ms. Naps were not changed.

### Every run

The replay's seeds 201-206 are at `3b82855`, and 401-406 and the last of its rows at `7a0056e`. The first two commits were tuned on other seeds.

| scenario | seeds | band | ratio |
| --- | --- | --- | --- |
| `peak` | 201-206, 401-406 | 0.85-0.98 | 1.01 1.03 1.03 1.05 1.07 1.03 1.04 1.06 **1.103** 1.04 1.04 1.03 |
| `peak`, load 0.8 | same | 0.87-0.97 | 1.04 1.04 1.04 1.05 1.08 1.07 1.05 1.08 1.098 1.08 1.05 1.08 |
| `chat` | same | 0.82-0.95 | 1.02 1.04 1.04 1.04 1.05 1.03 1.04 1.04 **1.20** 1.01 1.03 1.06 |
| 240 relays: `peak` | 201-203, 401, 402 | 0.88-0.95 | 1.04 1.04 1.08 1.02 1.01 |
| 240 relays: `peak`, load 0.8 | same | 0.89-0.95 | 1.05 1.04 1.08 1.06 1.05 |
| 240 relays: `chat` | 201-206 | 0.91-0.99 | **1.15 6.4 1.14 1.13 1.15 1.26** |
| `testnet run`, 20 s, a quiet machine, `3b82855`: `peak` | 301, 304 | 0.94, 0.86 | 1.04 1.05 |
| the same at load 0.8 | 303, 306 | 0.92, 0.96 | 1.07 1.08 |
| the same, `chat` | 302, 305 | 0.89, 0.99 | 1.04 1.08 |

On seed 403 only 0.3% of messages were delayed past 1.07 of distance's p99, mostly by loss or a full exit. That is enough
where nearly 1% are further away than that.

### Exits that their users fill

With 240 relays the busiest user writes about 4.5 Mbit/s, and in every run of `chat` one of the busiest drew an exit of 5 to 16 Mbit/s.
Load may not pick a relay, so only the weights can make that rarer.

| rule | ratio on seeds 201-206 | band | goodput of `peak` at load 0.8, seeds 401 and 402 |
| --- | --- | --- | --- |
| busy users as bulk (`b782d0a`) | 1.13 4.2 1.15 1.21 1.23 1.31 | 0.91-0.98 | |
| as chat (kept) | 1.15 6.4 1.14 1.13 1.15 1.26 | 0.91-0.99 | 888, 892 |
| and a reserve of 8 Mbit/s on slow ends, up to 13% of a position (`05d9bc1`) | 1.03 1.09 1.04 1.05 1.04 1.13 | 0.83-0.90 | 843, 844 |

The reserve nearly meets the aim. But it costs 5% of goodput, which is now level with Tor's, and the simulator has not judged it.

The same limits `chat` at load 0.55, with 60 relays. Seven seeds of twelve have a p99 of 0.55 to 0.96 s. In five an exit is full, and p99 is 2.4 to 4.9 s.
With busy users as bulk, three of those five had 1.2 to 1.8 s, so the kept rule is worse for the users who fill an exit.
Users with under 20 messages a second have at most 0.68 s on all twelve.

### What failed

- Letting busy users be chat whatever the load (`7fbe1e1`). They filled an exit, which refused newcomers, and light users' p99 was 3.6 s.
- Leaning busy users to the slow tiers too: the wait beyond distance rose from 144 to 240 ms at p99.
- Timing far users' legs again, draining the outbound line, slower TCP pacing and a more cautious first grant gained nothing.
- Sending a first message on every leg as its ping. It gained no more than timing far circuits ahead, for more bytes.
- Striping slow transfers over all legs. The band rose to 1.0, but an overloaded exit met twice the resends and refused circuits too late.

### Attachments against Tor

The referee's `peak`, 25 s, alternately on a quiet machine, at `3b82855`. Each cell has ours, and then Tor's with `-nodelay`.

| load, seed | attachment p50, ms | goodput, Mbit/s | small p99, ms |
| --- | --- | --- | --- |
| 0.8, 311 | 1,587; 1,710 | 246; 249 | 562; 1,058 |
| 0.8, 313 | 1,732; 1,953 | 252; 246 | 620; 1,284 |
| 0.9, 312 | 2,011; 2,123 | 254; 253 | 596; 1,435 |

## A circuit's first cells

They took all four legs, which was 42 of the 64 kB that relays sent for one cold message. Now the entry picks the middle nearest to
it, which by the triangle inequality is seldom much worse than the best. Once legs join, both ends use the first. A cold 200-byte
message then cost relays 26 kB and 64 packets, with a p50 of 339 ms and a p99 of 868 (`testnet run`, 600 users, 24 relays, a busy machine,
at `3cca031`). With four copies these waits were 323 and 799 ms. [cold-message.md](cold-message.md) has why 25 kB is out of reach of the handshake.

Timing far circuits before use (`7fbe1e1`) moves further from that aim. In the replay, with 600 cold users on 24 relays whose links are new, relays send
32.7 kB a message where they sent 27.4. It was kept because waits come first.

## When a link acknowledges

On `chat`, one relay packet in seven was a bare report. A longer wait lets it ride, but a lost last packet is repaired later.

| wait for chat | relay packets a message on `chat` | p99 with 1% loss, ms |
| --- | --- | --- |
| 15 ms | 7.1 | 340 |
| 120 ms, or 15 for a link's first 32 packets and 1,024 after a loss (`23cf6ad`) | 6.5 | 402 |
| the same, for its first 256 (kept) | 6.7 | 343 |

Waits come first, so the aim of 6 packets is missed. The cells alone take about 6.1, and with 24 slow relays the total is 8.4.
The kept rule has a price where chat overloads a line threefold: links are new for longer, and their reports took 12% off what it carried.

For bulk, reports after 16 packets or 40 ms and end-to-end ones after 64 cells saved 3% of packets, and were not kept. `peak` takes 590,000
packets for each Gbit of payload. Full cells on three hops and TCP's segments on the fourth are 420,000 before any acknowledgement.
