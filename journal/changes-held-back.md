# Three changes that are built and held back

The owner's rule is that every known wrong answer is mended before any speed work. These three were ready while one was still open, and no independent tester has tried them.
So their commits are in the history, up to b8157522, and their code is not in the tree. Each has its own journal entry in those commits, with every option's numbers. Take them up with `git cherry-pick`.

| Change | Commits | Gain | Price, and what is not checked |
| --- | --- | --- | --- |
| Long transfers fill the line | `cf007129^..590761f2` | 66 of 68 lines of a grid meet their goal, where 48 did. A real 50 MB download takes 9.9 s, where it took 35. | A client may use 128 MiB for cells in place of 48, and a path under 1,280 bytes needs the tunnel. The tunnel is as slow as before. It has not run beside relays of dadca897, or on a real line of 64 kbit/s. |
| Exits' headroom, and sparing a shrunken entry | `edcf1706^..f1f8408c` | Attachments' p99 in the flow model falls from 10.1 to 6.3 s. Circuits with a full end fall from 3.0% to 1.7%. | A flooder meets about 1.35 times its share of users over a long flood, against 1.22, and the limit is 1.2. A bound in `TestEventsTakeEffectAndRunsRepeat` was replaced, and nobody has checked that. |
| Testing the path when no reply follows a receipt | cd117317, b8157522 | A reply whose path dies just after the receipt comes in seconds, and not in 25. | Relays send 3% more packets at peak, and 6% more in chat. |

The first two made `FailoverAtPeak` fail, at 6 to 27 s against 5. One cause was the gap that the third closes. The other was that the inbox's beat let a service that replies to one message at a time fall 2 s behind,
which came with consumers and is mended in the tree. With both mends, all three together pass it. We have not tried the first two with only the beat's mend.

The first needs an upgrade step: set `net.core.rmem_max` and `net.core.wmem_max` to 4194304 on an exit over 8 Mbit/s, and on any relay over 34. So does the second: once a quorum has its rules, an older authority stops voting until it is upgraded.
The threat model would have to say that a wide window can take a third of a relay's cells, that a shrinking entry shows its users' second, and that witnesses gain up to 9% of weight.
