# Leaving a silent machine

## The problem

A shard of a [replicated inbox](routing.md) fails over in about a second. But the sources of a machine that hung or was cut off waited 12 s, and a `send` that dialled the inbox's own address 30 s. The aim was 6 s.
A source could not tell a silent process from a slow one.

## The options

| Option | Why, or why not |
| --- | --- |
| Less patience | An overload would become a stampede. Each such race also blames the circuit, which brings out the second entry and then the next exit. Not built. |
| The inbox says that it is working | That needs a timer for every batch, and an earlier release would look silent. Not built. |
| **One ping when an answer is late** | It costs nothing while answers are prompt, needs no commit, and every release answers it. |

A process that is out of memory, or is reading a long message from a slow line, does not get to the ping. So it sends the pong unasked, when the ping is due.
A pong can still be late, for want of CPU or behind a slow read of replies. A source therefore waits at least as long as its last answer took, so a lasting overload does not move it again and again.

## What a relay or an inbox gains

The race blames no circuit, so it has the same draw, entry and exit. An exit or an inbox could already cause as much by hanging up. It waits while the circuit reports a problem.
An exit could let each handshake through and nothing else, and so never be blamed. Hence a stream sidesteps only once until a connection has worked, and that exit's blame comes about 4 s later than it did.

## Results

These are one run before and two after of `bench/blackbox/replicas.sh 2 --for 60s --only 'cut,hears nobody,reaches nobody,pause'`, on a busy virtual machine. Before the change, sources mostly waited until the fault ended.

| Longest wait for a receipt, s | Before | After |
| --- | --- | --- |
| Cut off | 7.6 | 3.6, 3.4 |
| Hears nobody | 8.3 | 3.2, 3.4 |
| Reaches nobody | 10.8 | 3.5, 4.4 |

A pause cost 3.3 s. The slowest of twelve `send` commands beside a paused machine took 4.1 s, where five had taken 30 s. [An idle source's replies can still wait](bugs/silent-machine-holds-replies.md).

## Downloads and long replies

We first left these out, since a pong would wait behind them. That was a wrong guess: any byte of the file is as good a word as a pong.
They now sidestep like an upload, after three seconds without a byte. A reply that has paused before is looked at less often, and can take six.

A starved path looks the same, and a reply that moves has to start again. So the sidestep is called off if any byte has come by the time that the successor is ready.
A stall then costs one handshake, and no other until something has been delivered.

Real processes showed that this was not enough for a text. At 128 kbit/s, with a gap of 5 s in every 30, 11 of 13 replies of 640 kB started again.
Most ended with a reset. We infer that the inbox had written the whole reply and closed, so that the ping drew it. A successor's handshake can also beat the old circuit's resending.
So no ping is sent in the middle of a text. Its sidestep waits for as long as the text has taken so far, but comes before the 12 s at which a relay would be blamed.
In a later run on that line and on one with 15% loss, none of 12 replies started again, and 1 of 12 did without the change. With a slightly longer wait, those were none and 2. We do not know why it had become rarer.

## Where the sources are

A rolling restart handed all sources to one machine. A new process announced itself before it listened, and next after 2 s, by when it was current and the next had stopped.
It now does so as it begins to serve, and the others answer at once.

A dead process also stayed the emptiest for 6 s, and was sent more sources. Now one missed round ends that. Those sent in its first 2 s still have to sidestep.
