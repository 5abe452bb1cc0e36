# The tests that changed with the fixes after eb41486d

This follows [the earlier check](tests-replaced-after-7e486282.md). A model that had written none of the fixes read each change to an existing test up to 5aeaa98c. These verdicts rest on reading alone, and on no planted fault.

## Tests

| Test | Verdict |
| --- | --- |
| `TestAFullStoreGetsItsSpaceBack` | The same sizes and limits. Its time is now virtual, so a wait still counts, but slow work no longer does. |
| `TestNoInboxCanRecogniseALockedFile` | It demanded no tag, and now one that differs from that of a file with the same state and key. That is as strict for its purpose, since the tag comes from a new random secret. |
| `TestASendThatCannotMakeItsLockFails` | The same check with another fault. It now runs only on Linux. |
| `TestABottleneckEndsNoneOfAThousandCircuits` | The body of the expected failure. |
| `TestABottleneckEndsNoYoungCircuitOverTLS` | The same body, but looser: it has one seed for twelve. Only seed 11 failed just before the fix, so it guards that only with `-seed 1-12`. |
| `TestACrowdStillEndsOnceItsPathIsGone` | Its limit changed after it failed, in 7b53e995. It was two leases from the cut, and is a renewal and a lease from the last frame. That is looser when frames come late. |
| `TestARenewalMendsAPieceFromTheStandby` | As strict, but it now damages a large piece, so mending a small one is not tested. |
| `bench/bridge/narrow-line` | The same line and file. Its WebSocket half has moved to `bench/bridge/check`. |
| The manual's live restore | It adds `--yes`, which the manual has dropped. |

The expected failures of invitation-works-once, loss-casts-doubt-on-the-rest, lost-stores-begin-anew and damage-keeps-the-old-key now show the narrower cases that stay.

## Arguments

**An invitation without a proof** makes a source trust nobody new. Where only `MayHavePassed` admits it, no address is learnt or moved to, and its reporters are those that the file has.
A new inbox at the same place, with the same reporters, can pass for the old one as the file opens. Letters still go only to the old key.

**The checker's two excuses** apply only where a message without a receipt is gone, and only to a warning of earlier ones, so they hide no loss. They do excuse [an open bug](bugs/loss-casts-doubt-on-the-rest.md), for which a fix is left to try.
`lostWhatItLeapt` also still excuses the case that was fixed, which `TestALossThatTakesAWholeLeapIsExact` guards.

## What got weaker

- On a link that stays crowded, a circuit whose own path is dead can stay open until the crowd has gone.
- A shard waits if one machine is suspended for over 2 s while another is dead.
- Authorities that found a network over three days after `init` need `--trust-disk`.
- A network that stalls a bridge's handshake sees the next try ask for small packets.
