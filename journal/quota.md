# Monthly quotas

**Problem.** Volunteers pay for traffic past their allowance, and a relay that vanishes in mid-month
breaks circuits and shifts load.

**Options.** Running at the cap until the allowance is gone gives a 20 Mbit/s relay with 1 TB about
two days of a month at full use. Pacing gives it 1.5 Mbit/s all month. We pace: the cap is what is
left over the time that is left, so what goes unused raises it later. Below 1 Mbit/s a relay is of
little use, so there it holds 1 Mbit/s and stops early, after asking to be delisted.

**Crashes.** Saving the count now and then forgets some use at each crash, and a crash loop forgets
without limit. The file is written ahead instead, by 0.5% of the allowance at most, and corrected at
a clean stop. That is about 400 writes a month, and none on an idle relay.

**Wrong guesses.**

- The notice before stopping was "two hours of traffic left". The property test showed that for
  300 GB this is less than the 1% at which draining starts, so no notice was given. It is now counted
  from that 1%.
- The first period was dated by the local clock. A wrong clock would have moved the billing day, so
  it is now dated by the first consensus.

**Counting.** The relay counts its own bytes and estimates TCP's headers, since interface counters
would include other programs. `bench/relay-limits.sh` compares the two.

**Running out.** The relay asks to be left out of the consensus two hours or a tenth of the allowance ahead, whichever is less. With 1% left it takes no new circuits.
A relay that cannot record its count pauses once it has used the 0.5% that it wrote ahead. After a change of `reset_day`, the use so far counts until the new day next comes.
