# Named witnesses, and one drill an epoch

**Problem.** At faa8cd6 each authority held three drills an hour, and probed every relay alone as often. That filled links 21 times an hour, and let one
authority pause attachments at relays of its choice. Sizes left a tenth for all loss, so ordinary faults compounded. And a drill's result decided whose word
counted in the next, so a cheat that stayed for weeks had no bound. [measurement.md](measurement.md) tells how we got there.

## Three designs

- **Anonymous** is faa8cd6's: doubt, blame and disputes, under each authority's own probes.
- **Named with probes** (08f6854, in the simulator only) names witnesses, and keeps those probes as the measure.
- **Named, drills alone** (0ed7006 to e8f4e0a) is what we kept. Its last column is the same code with no names, where senior relays stand in.

Figures are from `lanternpost sim run examples/sim/SPEC.toml --seeds 701`, one seed each. The attackers' specs, `noisy` and `noisy-shifts` have 20% noise and miss a tenth of the calls,
which is harsher than earlier entries' runs. Specs that last four days were cut to 24 or 48 epochs. The `months` specs have 500 relays. A star marks a run of f14f96b.

| Gain: mean; best epoch | Anonymous | Named with probes | Named, drills alone | No names |
| --- | --- | --- | --- | --- |
| `sixth-founders` | | | 1.11; 1.12 | 1.47; 1.50 |
| `fifth-founders` | 1.91; 2.10 | 1.40; 1.43 | 1.11; 1.13 | 1.67; 1.71 |
| `third-founders` | 1.98; 2.14 | 1.32; 1.33 | 1.04; 1.06 | |
| `fifth-founders-crowd` | 4.85; 4.87 | 1.59; 1.61 | 1.07; 1.09 | |
| `months-sixth` | 4.62; 5.87 | 1.42; 1.55 | 1.12; 1.28 | 5.52; 5.68 * |
| The same, joining after the founding | | | | 1.34; 1.48 |
| `months-fifth` | 4.06; 4.70 | 1.39; 1.50 | 1.12; 1.17 | |
| `months-third` | 2.40; 2.91 | 1.38; 1.45 | 0.94; 1.00 | 2.70; 2.84 * |

| With no attacker | Anonymous | Named with probes | Named, drills alone | No names |
| --- | --- | --- | --- | --- |
| Total variation, `lossy` (6% loss in the first two, 8% in the others) | 54% | 5.0% | 2.3% | 2.3% |
| `missing` | 24% | 12.5% | 7.7% | 6.8% |
| `competing` | | | 3.8% | 5.5% |
| `trunks` | | | 9.9% | 10.2% |
| `trunks-overclaimed` | 43% | 12.2% | 15.1% | |
| `noisy` | 12.9% | 10.2% | 5.4% | 5.8% |
| Relays that swing by a tenth, `noisy` | 95% | 75% | 12% | 11% |
| Epochs for a new gigabit relay | 9 | 7 | 9 | 9 |
| Circuits over 90% use, `noisy-shifts` | 5.5% | 5.3% | 5.9% | |
| 95% of a halved capacity within a tenth, in 36 epochs | no | no | no | |

Names won on every attack. We dropped the authorities' own probes for two reasons that the table does not show. A probe that pauses attachments at one relay shows which
relay carries an upload. One that does not pause them reads spare capacity, or else lets load raise the reading. The price is one reading an epoch, and no knowledge of a link that is behind a shared limit.

Without names we are no better than before against a large cheat, and worse against a small one at a founding. It needs only claims that outweigh the honest ones, where it used to need as many identities.
Starting the climb from the median whenever most relays' best pairs pass brought `months-sixth` to 1.8 in its first twelve epochs. But real relays behind a shared limit pass their best pairs too, and lost their proportions, so we did not keep it.

## A founding needs names

No witness was named by default, so the documented founding was the 5.52 above. We saw three ways out, and built the last (b9dbfd5 and cdaef5f).

- **Ignore claims.** Relays then differ only in number, and identities are free. With 300 identities beside 200 honest relays, a sixth gains 5.98 in the survey's test. We did not expect another start to mend that.
- **Refuse in `authority found`.** A relay has no key until it has the network file, which that command writes. It would also miss a charter written by hand.
- **Let the authorities wait,** until every named witness is reached. They know whether a consensus exists, so an upgraded network is not touched. A private network is exempt, which keeps testnets as they were.

Requiring names was not enough, because too few leave the other relays' votes to their claims. So an authority also refuses if the climb ends with the witnesses full. Only real capacity can fill them,
where a test of claims would let anyone block a founding. These are 24 epochs of `months-sixth` with `population.witnesses` changed, on seeds 701 to 703. The simulator goes on after a refusal, which shows what was avoided.

| Part of the honest capacity that is named | 0.1 | 0.33 | 0.5 | 0.6 | 0.67 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean gain | 1.10 to 2.34 | 1.73 to 1.90 | 1.30 to 1.33 | 1.17 to 1.19 | 1.16 to 1.19 | 1.16 to 1.19 |
| Seeds refused, of three | 3 | 3 | 3 | 1 | 0 | 0 |

With two thirds named, the whole 60 days give 1.12, and 1.24 in the best epoch (seed 701). `sixth-founders` gives 1.13 and 1.15. `fifth-founders-crowd` gives 1.13 and 1.15, against 1.09 and 1.12 before this change.

We were wrong three times on the way.

- The warning of too few witnesses needed a shortage of a quarter. A settled shortage is about a tenth however few they are, since relays ask for only a margin over what they proved. The limit is now a twentieth.
- Naming every honest relay let a crowd gain 3.0 in the survey's test. The witnesses faced only its identities, and never showed more than its line. The climb now keeps them ahead until the total first stops growing, which gives 1.05. Doing so in the first drill alone changed nothing.
- Relays held back in that way were taken to have peaked. That raised `fifth-founders-crowd` to 1.20, and let single authorities miss a shortage. They now climb afresh.

## Sharing the drill

We considered one caller in turn, with signed counts. A lying caller would still spoil f drills in every 3f+1, and choose its relays. Planning from the agreed state needs no signatures and no
caller: a relay counts matching calls, and answers each authority over its own link. The cost is that the time is public. Every relay was told it 15 s ahead anyway.

## What real relays showed

Figures are votes as parts of the link, in the replay.

| Finding | Repair |
| --- | --- |
| A node's congestion controllers carried over what load had taught them. At 8% loss a relay fell to 0.01, and with jitter it read 0.3 to 0.7 according to its load. | A drill plans for the whole link (f65eeb7). They read about 0.85 and 0.95. |
| Slowing for any queue cost a jittery relay a tenth, and less under load. Not slowing at all let slow relays behind a shared limit read 0.58 against 0.45. | Padding slows only for the wait that it adds. A filter of the shortest waits, and a longer queue target for the link, made little difference. |
| Slow relays behind three shared limits drifted to twice the fast ones' part. We blamed acknowledgements, and then the links' controllers. | The cause was pairs within one limit, which bypass it. Behind twelve limits, relays of 2 to 16 Mbit/s stayed at 0.39 to 0.41 for 80 drills. |
| On real processes every pair lost a seventh, so a margin of a fifth let newcomers grow by 3% an epoch. | They get a wider margin while they do as well as is usual. They reached 0.85 of their links within ten epochs. |
| A gigabit relay on a small machine was founded at a hundredth of its link, which the replay does not show. We take it to have choked on its claim. | A founding searches between what a relay proved and what it failed. |

Beside one TCP flow a relay reads 0.55 to 0.58, and up to 0.03 more under load, because its users have pushed that flow back.

## What else failed

| Try | Result |
| --- | --- |
| A window of 24 readings, forgiving one silence in twelve | Half of the relays swung. With 96 and one in six it was 8%. |
| A step towards each claim, from a thirty-second of the witnesses' size | With no names, a fifth of the capacity gained 4.2 and not 1.8. |
| With no names, sizes from the upper quartile of the pairs, up to 1.35 times the reading | A fifth gained 2.75, against 1.72 with the median and 1.25. |
| Judging a named witness by its better pairs alone | Other relays stayed at 0.88 to 0.97 of their shares. |
