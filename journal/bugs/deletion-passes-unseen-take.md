# A deletion passed a Take of which it had no sign

Status: partly fixed

**Found by** the model that mended [the other cases](deletion-passes-news.md), by reading. A model that tested those fixes suspected the last two rows, and the model that fixed them found the second.

**How it showed.** A reporter deleted a source's tips, and was not told that a colleague had taken it.

| Cause | Fix |
| --- | --- |
| The Take was not sealed for the deleter. Its taker had yet to check a new invitation, or had had only a private tip then. | Each note has a *subject* in its header. A turn's is a salted HMAC under the stream's proof, which every reader of any of its tips has. A deletion refuses if it recognises a turn that it cannot open. |
| The claim was not sealed for the taker, or its signer was unknown there. A reporter who knew no colleague made none. | Every deletion makes one, and every claim counts. One that cannot be opened shows by its subject, and stops all Takes for five minutes from when it was first seen. |
| A full inbox had no room for the claim, and a Take found room between the deletion's look and its next call. | Claims may pass the capacity and the quota by 512 KiB. Without a claim nothing is deleted. |
| A deleter's machine slept past its claim's end in the middle of 128 tips. | Each call has the claim's end, by the wall clock, for [its deadline](closed-call-takes-effect.md). |
| The inbox had gone back unnoticed, and the Take had the number of a note that the deleter knew. | A claim first checks that the last known note is still there. |

An earlier release's Take has no subject, so its owner's program repeats it as it first lists. Until then, the earlier signs of a hidden Take still count.

Models that tested this fix found six more cases. The last two came of mending the first four.

| Cause | Fix |
| --- | --- |
| An unknown colleague's Take counted only if its turn was the highest, but a newcomer counts from 1. | It counts if it is later, or if a tip has a reader whose card the deleter lacks. |
| The deleter's own Take overrode a hidden one, although it was not sealed for a reader whose card the deleter lacked. | Such a reader counts as not told, so the deleter must first check the new invitation. |
| The repeat after an upgrade was a new turn, and took the source back from a newcomer. | A repeat has the same turn, and is not made under any doubt. |
| `retention` deleted the Take of a source that was still writing. | The owner's program repeats it once there is a newer tip, and the last note has half the age of the oldest. |
| The Take of an unknown colleague who had left stood for good. | An unknown reader counts only while the latest masthead has a card that the deleter lacks. Without a masthead nothing shows that, so such a source is deleted only at a terminal. |
| A repeat passed an earlier release's hidden Take. | None is made for a new reader while any note of an earlier release cannot be opened. |

| Other option | Why not |
| --- | --- |
| Refuse whenever some note cannot be opened. | One private note would stop nearly every deletion for good. |
| Seal a Take for the latest masthead's reporters. | It needs a masthead, and would show whom a private tip is for. |
| One subject for each source, without a salt | A seized store would show which notes belong together. |
| A Take that waits out any unclaimed deletion's call | Every Take would wait for seconds, since it cannot know that the inbox was just full. |

**Cost.** A reader of one of a source's tips learns that somebody has taken it, though not who. Once the operator has seen a source's proof, it can recognise that source's turns, which it could guess before. Anyone can recognise a claim.
A deletion takes one more call, and a lone reporter's takes five more. A hidden Take that has since been let go still stops a deletion, until the deleter takes the source or is asked at a terminal. A taken source that keeps writing gets ever rarer notes, or a few in each `retention`.
With real programs and a disk that another program had filled, a deletion with its claim succeeded at the same free space as one of a single tip. An inbox that is both full and of an earlier release refuses the claim, so only `--message` deletes there.

**Tests.** Those in `internal/desk/deleting_hidden_test.go` fail without the fix. `TestOnlyReportersClaimsPassTheLimitsAndOnlySoFar` bounds the room.

**What a user can still meet.** `retention` deletes a Take whose owner does not look between a new tip and the Take's end (`TestKnownBugDeletionPassesATakeThatRetentionHasEnded`). The inbox could spare turns from its sweep, which has not been tried.
An earlier release's Take can be missed until its owner has listed with this one, or has taken the source again if that repeat is not made. And a reporter whose clock is five minutes off neither heeds a claim nor makes one that others heed, so a Take and a deletion at the same moment can then both succeed.
