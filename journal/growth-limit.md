# The growth limit

**Problem.** A limit on the raw weight does not limit a share: when others fall, it grows. A move to a slower tier also
raises a relay's odds of a seat by 1.3 to 1.4 times. So the limit binds weight, share and odds, and for every input there
must be a document that meets it, or the authorities would stop.

**When a large relay falls,** the others' shares would jump. There are two ways to the same shares.

| Option | Effect |
| --- | --- |
| Lower everyone else | If a relay with 80% of a tier falls to a hundredth, all other weights fall to about a hundredth, and need 20 epochs to recover. This is arithmetic; we did not build it. |
| Hold up the one that falls | It loses about a fifth of the position each epoch, and no other weight moves. |

We hold it up. The price is that a dominant relay stays overweight for a few epochs, which the limit implies either way.

**Always an answer.** Clamping lowers the totals that the limits come from, so it is repeated until it settles. If it does
not, the tier moves are dropped, then all growth, then all change, which must pass. A property test plays random joins,
departures and changes of up to a thousandfold, and then requires every relay to reach its full weight. It found that a
weight of 3 can never grow, since 3 × 1.25 rounds to 3. No weight is now under 24.

**Odds with fewer than four tiers** are counted as a share of the tier over the number of tiers in use. Counted within the
tier alone, a network could never go from three tiers to four, which is a rise of a third.

**Histories that never settled.** Fresh seeds found two rare ones. A middle could go round between tiers for ever,
losing most of its weight at each move (mended in 544742f). And a slow exit on its way out, held at a weight under 96, left no room for an
arrival's least weight of 24, so the fast exits never came in (4 of 4,000 histories; mended in 857a7b7). It now grows until one fits.

**Shares.** The limit first counted only relays with weight in both epochs. One that fell to none handed over its share at once, and took
another exit from 8.7% to 80%. Now only departures can force growth past 1.25.

**The starting weight.** At 1 Mbit/s a 1 Gbit/s newcomer took 31 epochs, and at 5 Mbit/s 24. Since a drill counts a link once, it can start at a
quarter of what it proved, and takes 7 or 8. The price is that one which serves only probes holds about three times its share until it is caught.

**Sizes.** With every weight recomputed each epoch, the oracle's differences are 10 KB on average and the Tor model's
21 KB. Leaving small changes unpublished gives 6 KB, in spite of noise.
