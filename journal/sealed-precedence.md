# Sealing a cell's precedence

## The problem

Every relay reads a bulk cell's precedence from its header, and passed it on. So an entry could write a tag of five values in each cell, for its accomplice at the exit.

## Where the mark goes

The client repeats the precedence under the outer seal, and the middle goes by that. It takes no bytes.

| Place | Against |
| --- | --- |
| The outer counter, as in a prototype | All of a circuit's middles share it, so each must have upgraded, and later replacements too. That would narrow the draw. |
| The outer counter's low bits, which old middles accept | It divides their window for reordered cells by six. This was not built. |
| **The inner counter** | A circuit ends after 270 GB forwards, and not 2 TB. |

The last needs only the exit to list the feature. An old middle passes the entry's tag on as before. A variant of `bench/additions/run.sh`, whose three relays that are left behind ran dadca897, lost nothing with the feature on.

## What the middle restores

An entry rightly sends a busy circuit's chat as bulk. The commit "Seal a forward cell's class and precedence" had middles undo that too. These are from `go run ./bench/replay -exact`, with marks off, with both restored, and with only the precedence restored.

| Scenario | Seed | Small p99, ms | First messages' p99, ms | Attachments' p99, s | Goodput, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| `peak` at 0.8 | 31 | 538, 537, 537 | 804, 838, 838 | 20.6, 22.3, 22.3 | 277, 279, 279 |
| | 32 | 547, 544, 544 | 829, 810, 810 | 16.2, 16.2, 16.2 | 275, 272, 272 |
| | 33 | 626, 627, 627 | 847, 910, 910 | 31.7, 31.1, 31.1 | 270, 272, 272 |
| `chat` at 0.55, for 15 s | 31 | 696, 682, 696 | 939, 1,141, 939 | | |
| | 33 | 744, 737, 744 | 993, 1,510, 993 | | |
| | 36 | 811, 839, 811 | 1,773, 1,813, 1,773 | | |

On `peak` alone, restoring both looked free. A run has only 150 first messages, so we took their loss on `chat` for noise, and played 15 pairs over nine seeds.
Their p99 was worse in 12 and better in two, and 77 of them took over a second, against 52. We suppose that the restored chat crowds a full exit's line.

So middles restore only the precedence. The three runs of `chat` then have the same figures as without marks, and `peak` moves both ways. The price is that an entry keeps a tag of one bit in chat: see [the known issue](bugs/ends-can-signal.md).
