# Relays can still shift a user's draws a little

Status: open

**Found by** the review of what the project's own journal and manual admit (K31 to K34, K43).

**Cause.** Whoever can fail a path gets some retries, which can only be rationed. An entry stalls one short run in nine, and a user who then gives up draws a new exit. The gain from slowing files has not been measured.

**Does it break a promise?** Yes, in a bounded way: the project's goal is that nobody can steer a client.

**Why it stays.** Never coming back to an entry that stalled would let one exit drive users from their entries. To keep a draw across runs would put on the source's disk the seed that names its exit.
To ration the stand-ins that a feigned move shows would bring back [entries-run-out](entries-run-out.md), and what is left of a ration would mark the user on the next network. The last two were not built.

**An attempt in code.** Detours that never run out cut the 3 draws of the test below to 1, and pass the ordinary tests of circuits. They were undone. One stall by a hostile exit would then keep a user on its second entry for months, which every network would see, and which that exit wants if the entry is its accomplice.
A stall by the user's network would keep it on stand-ins across restarts.

**Narrowed: a network's first seed.** A liar that held its secret back left a new network without a seed for 24 epochs. Clients then used each document's hash, which the liar could steer freely.
Now a first seed that is late has a stand-in of its own: the hash of the secrets that are in, once there are more than f. The draw goes on as before, and its result takes over.
The liar can choose only which of the committed secrets count, and users meet two lists in those epochs where they met 24. `TestALiarCannotKeepANetworkWithoutASeed` had 23 further epochs without a seed, and now has one.

This changes how a document is made, so it is number 4 of the rules. Every vote names that number, so authorities of the third release must upgrade together.
Liars can hold the old rules in place while they propose, or while an honest authority is down. They can also still put off every finished seed by 24 epochs, and choose between two, which `TestKnownBugLiarsPutOffTheSeed` shows in part. Ending that takes verifiable secret sharing.
On real processes, one of four authorities was killed after the first epoch. The seed came in the third epoch in three runs and in the second in one, and the killed authority caught up later. Before the change there was none by the fourth. No lying process was tried.

**Test.** `TestKnownBugSteeringRemains`, in which one entry gains 3 draws in 27 runs. With a patience of 1 s all 27 failed, which showed only that an honest detour takes longer.

**An exit can keep a stream past its term.** One that passes a message of 4 MiB at 4 kbit/s keeps it for 140 minutes (`TestKnownBugATrickleKeepsAStream`). That looks like a slow line, on which a message that started again in each term would never arrive.
A stream also stays while its next exit is full, since leaving would drop an open circuit under overload. `TestKnownBugAFullExitKeepsAStream` shows that with one exit, which is also the next.

**The argument, checked** by a model that did not write it. That a trickle looks like a slow line holds. That the stream must stay does not, if a long message went on from its last piece on the next circuit, as a file does. That is a fix left to try.

**What a user can still meet.** Relays, networks and lying authorities can still shift a user's draws and stand-ins a little, or hold a message for minutes. An exit can keep a stream past its 12 minutes: for up to four hours by trickling a long message, and for as long as the next exit is full.
