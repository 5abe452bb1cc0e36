# On a throttled line, a source left a healthy replica in mid-reply

Status: fixed

**Found by** a model that tested slow lines. Behind a policer of 64 kbit/s, 5 and 6 of 40 sources gave up on a text reply of 400 kB, with a timeout of a minute. With a lone inbox none did.

**Cause.** The policer dropped part of a window, so no bytes came in order for seconds. Where an inbox has other machines, a stream takes that for a silent process, and tries another after 3 s. The reply then started again.

**Fix.** Cells that wait behind a gap show that the inbox has spoken, and that the path is at fault. While a circuit has such a gap, its stream is as patient as with a lone inbox. None of 40 gave up in each of two runs. They took 470 to 1,800 kB for the reply, and 500 to 1,450 kB with a lone inbox.

**Cost.** An exit that keeps a gap open can hold a stream of a replicated inbox for 28 s, where it could for 12. It could already do that by falling silent. A reply that loses only its latest cells leaves no gap, and can still start again.

**Test.** `TestAReplyThatWaitsBehindALostCellBlamesNoProcess`.
