# Lines that chat nearly fills

## The problem

`chat` at load 0.55 had a p99 of 1.8 to 8.7 s on three seeds of eight, and the aim is 1 s on every seed. A throw-away build drew each user's path from the seed,
so that all designs met the same paths, and logged every queue in which a cell waited over 120 ms. On 24 seeds it had four p99s over 1 s. There were two causes.

**An exit draws too many busy users.** The busiest user writes 2.4 Mbit/s. On those four seeds an exit of 9 to 28 Mbit/s was offered 0.77 to 0.87 of its line as payload.
Nearly all slow messages were of its two to four busiest users. A census of one such exit's inbound line gave 1.18 bytes for each byte of payload:

| Part | Over the payload |
| --- | --- |
| Cells' headers, layers and padding, and circuits' acknowledgements | 7.3% |
| TCP's headers and acknowledgements, and the destination's receipts | 6.0% |
| Links' packet headers | 4.5% |
| Lone link reports | 0.4% |

Relays repeated 0.1% of their packets. So an offer of 0.84 needs 0.99 of the line, and one of 0.87 needs 1.03. Those two seeds cannot keep 1 s, but the others could.
And the waits were several times what the shortfall explains, because all of it fell on the busy users' downloads, which are a third of their bytes.

**A busy user's only near middle is slow.** One user sent 1.8 Mbit/s through a middle of 1.8. Its bursts overflowed that relay's buffer. The sender
turned away a round trip later, forgave the leg in 2 s, and came back.

## Options

The two tests in `lab/replay/conversation_test.go` are these cases by themselves. Each figure is the mean p99 of eight seeds, in seconds. The exit's varies by about 0.5.

| Change | Full exit, by itself | Slow middle, by itself | Kept |
| --- | --- | --- | --- |
| None | 9.3 | 1.8 | |
| A conversation that backs up keeps the highest precedence (`c3cbe01`) | 5.4 | 1.8 | Yes |
| A paused download looks at its grant every 100 ms (`9261f97`) | 7.3 | 1.8 | Yes |
| 5 ms of queue may stand in a full inbound line | 10.2 | 1.8 | In part |
| Chat's burst fits 50 ms of the peer's line | 9.3 | 1.6 | Yes |
| The entry or exit passes a leg at which chat has backed up | 9.3 | 1.5 | Yes |
| All five | 4.7 | 0.66 | |

- **Precedence.** A relay gives demoted chat 16 shares. But a conversation that backed up was written as bulk, fell to one share, and so stayed behind.
  Earning the precedence by bytes of chat gained little. Short writes earn it now, which a file has few of.
- **The pause.** A burst of chat took a download's grant to 2 kB/s for a moment, and it then slept for a second.
- **The last two** (`5b9b6bf`) work only together. Without the smaller burst, the backlog forms at the middle, where nobody can choose another leg.
- **The standing queue** raises the line's use from 0.907 to 0.920, which helps only once the shortfall is shared. For every line (`00f380b`) it gave `peak` at load 0.8 another 1.7 Mbit/s,
  and cost small messages 4 ms there and 1 to 2 ms at load 0.5. It now stands only while senders claim precedence (`37b403e`), for 0.8 Mbit/s, 2 ms and nothing.

| `chat` at load 0.55 with the same paths, p99 in s | Seed 24 | 13 | 1 | 19 | The other 20 |
| --- | --- | --- | --- | --- | --- |
| The fullest exit's offer | 0.77 | 0.79 | 0.84 | 0.87 | |
| Before | 1.7 | 1.5 | 5.3 | 7.3 | 0.63 to 0.95 |
| All but the standing queue | 0.98 | 1.2 | 2.4 | 6.0 | |
| All | 0.74 | 0.75 | 2.2 | 5.1 | 0.63 to 0.82 |

**The aim is missed** where an exit's line is too narrow for its users. Only weights that leave more room on exits of 10 to 30 Mbit/s would make that rarer, and
[those cost goodput](chat-legs.md#exits-that-their-users-fill).

The whole table was played on seeds 1 and 2, at `bbd3be3` and at `37b403e`, which has other changes too. The 63 bottlenecks carried 3.01 and 3.00 Mbit/s on average, and then 3.00 and 3.01.
Beside TCP our share went from 1.03 to 1.02, and TCP's from 0.91 to 0.92. `trunk-deep-uploads` misses its bound on most seeds at both commits, with a mean of 2.5 and 2.4 Mbit/s over 16.
With all five changes by themselves, small messages' p99 on `peak`, `narrow` and `stall` rose by 1 to 3 ms over four seeds, which is why the standing queue was narrowed.

## What failed

None of these was committed, since none gained.

- **Reading a conversation's downloads as chat,** up to a quarter of the line, as its uploads are sent. On top of the kept rules the full exit had 5.0 s for 5.1, and such reads escape the grants.
- **Letting chat take 98% of a line** and not 90%. The full exit's seed had 5.4 to 7.0 s for 5.3.
- **Telling a starved link its new grant at once,** as downloads now learn theirs. Over 16 seeds the full exit had 5.1 s for 4.5.
- **Counting the middle's published capacity** in what a circuit may send as chat. The slow middle had 1.8 s, as before.
- Wrong guess: that padding and repeats filled the line. Even with no padding and no acknowledgements of circuits, it would gain under 4%.
