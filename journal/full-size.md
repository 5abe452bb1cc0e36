# The whole size

The aim is a warm p99 under 1 s with 6,000 relays, 400,000 circuits and 40 Gbit/s. Each cluster's question below was written before it started.

## The rehearsal's questions

A full run costs about 400 core-hours, so a rehearsal on 20 eight-core machines, and seven for the authorities, asks three things that one machine cannot answer.

1. Do machines that each have a 240th of the full size carry it through a drill, an outage and stairs? [The last rehearsal](bundles-on-machines.md) had no faults, and the transport has changed since.
2. Can a test of a few seconds pick out the slow machines? A message has four ends, so one overloaded machine in 200 touches 2% of them, and that alone would decide the p99.
3. Do seven authorities found a network of 6,000 relay processes, how long does that take, and what do its epochs cost? This computer lacks the memory for so many processes.

## The second rehearsal's questions

It has 21 such machines. What do large TCP segments save, on the same machines? Does a gigabit exit keep up on a machine of its own? And what do the epochs of 6,000 relays cost, once a founding on their word has got them started?

## The first full run's question

Does the whole size hold what the slice held? Only it has 6,000 relays' sparse links, 250 peers for each switch, and 2,000 cores that share their hosts with each other.
It takes 249 machines and not 193, since the slice had little to spare at that ratio on busy hosts.

## The tunnels' question

In that run the switches were 140 ms late at the p99, where the slice's were 6. Is that the number of peers, and would fewer, larger packets cure it? Two eight-core machines exchange one machine's traffic with 240 one-core machines that only echo it.
