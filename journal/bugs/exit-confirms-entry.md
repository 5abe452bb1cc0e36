# An exit can confirm a guess at a circuit's entry

Status: open, no fix is possible while builds are free

The journal of vouching admitted it. An exit tells a middle that its part is spent, and floods that middle through a guessed entry. A user's new legs lose the mark of vouching only if they come through that entry. `TestKnownBugExitConfirmsEntry` shows it.

**Cause.** The mark says that a leg's sender has lately sent few builds, and the exit can change that for one sender.

**Why it stays.** We weighed five changes, and later built the first. With every build vouched for, the mark says nothing and the test passes. But all four tests of `passed_on_test.go` then fail, and 92 of their 160 dials fail or take over a second. That breaks the promise that one peer shuts nobody out, so it was undone.

| Change | Against |
| --- | --- |
| Remove vouching | One hostile entry then shuts all users out of a middle's part at an exit. |
| Have the middle drop the builds that it cannot vouch for, and send no mark | The exit sees the missing legs instead, and the user loses them. |
| Always pass the warning on, so that the entry vouches for its user | Clients are free, so the exit floods through many that are each vouched for. |
| Mark at random | The exit needs only a few more legs, and the flood gets that share of the reserve. |
| Have the middle share out its part in turns, and send no mark | The legs of a flooded entry's users come late, which the exit can time. |

The cause does not lie in the mark. A middle cannot tell a user's build from the junk that comes through the same entry, since the exit can send that as many ordinary clients. So it treats both alike.
If it holds that entry's builds back, the exit sees which users suffer. If it does not, the flood shuts out the users of every entry. Signed or blinded marks change neither. A cure needs a price for builds, such as a proof of work, which is a new protocol.
