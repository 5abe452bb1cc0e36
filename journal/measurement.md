# Combining measurements, and finding shared links

## Combining

With four authorities and 5% noise on each reading, over 200,000 draws:

| Rule | Bias | Noise | Shift that one liar can cause |
| --- | --- | --- | --- |
| Lower median | -1.5% | 3.0% | -2.7 to +1.5 points |
| Mean without the f highest and f lowest | 0 | 2.7% | -2.1 to +2.1 points |

Both stay in the honest range. We took the trimmed mean. Its cost is that three of four authorities must find a shared
link before it counts in full, where the lower median needs two.

Treating only changes over 25% as real took 7 epochs to follow a fall of a fifth. At 15% it took 3 to 5 on the same seed,
and 2 to 8 on five others, against a target of 6. Such a fall tends to arrive in two steps, each under 15%. Moving by half
for readings 8 to 15% lower met the target on those five seeds. Doing so for rises too took a cheat to 2.05 in a test whose
bound is 2. That bound is thin: 3 or 4 of 16 seeds exceed it under each of these rules. On real processes under load, readings erred only downwards, so a vote has the better of the last two.

## Shared links

Identities on one link, measured in turn, each show all of it. An authority can probe about 1% of the network at once, so
the question is whom to put together. The figures are weight over true share, for 20 links of 100 Mbit/s in 6,000 relays.

| Try | Result |
| --- | --- |
| Group everyone who reads short, and merge groups that meet | Honest relays that claim too much joined in, one group outgrew a batch, and each split gave part of the link back. A flood of 1,000 newcomers reached 5.4. Ten identities on a link stuck near 5 times their capacity. |
| Divide the readings of a group that must be split | No help. The parts never became one group, and 3,000 identities on a link reached 39. |
| Group only those that fell in this batch, and merge only while that leaves room | Ten on a link come down to 1.3 within 20 epochs. |
| Try all newcomers at once, whatever they claim | The flood stays under 1 from its first epoch. 3,000 on a link get 2.3. |
| Let groups lapse, and regroup when one does better apart | Honest relays leave their groups, and sharers gain nothing by it. |

The last rule livelocked a real founding on busy processors: low readings made a group that spanned the authorities'
turns, so it was never probed whole. Founding now skips that test, and four looks are the most.

## Service probes

Cutting a weight after one failed round made 4.4% of unchanged relays swing, because slow relays are overloaded by chance.
A warning first brought that under 1%. It also let a ramping cheat overshoot to 6 times its share, so a warning now stops
growth (3.5 to 4 times), and a severe failure needs none.

The mark was first four fifths of the usual rate. In a real overload a fifth of all probes succeeded, a round of twelve
was mostly luck, and two entries of three lost half their weight. The mark is now 20 points under the usual rate, and
there is none where that is under a half.

Our first model let a relay's service be judged after senders had routed around it. A probe-only middle then passed at
ten times its share. The model now judges what is asked of a relay. The first model is the truth for a relay that accepts
every circuit and starves only bulk, and probes that carry bulk are the known answer that is not built.
