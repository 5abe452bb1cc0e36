# Relays can still shift a user's draws a little

Status: open

**Found by** the review of what the project's own journal and manual admit (K31 to K34, K43).

**Cause.** Whoever can fail a path gets some retries, which can only be rationed. An entry stalls one short run in nine, and a user who then gives up draws a new exit. The gain from slowing files has not been measured.

**Does it break a promise?** Yes, in a bounded way: the brief allows no steering.

**Why it stays.** Never coming back to an entry that stalled would let one exit drive users from their entries. To keep a draw across runs would put on the source's disk the seed that names its exit.
To ration the stand-ins that a feigned move shows would bring back [entries-run-out](bug-entries-run-out.md), and what is left of a ration would mark the user on the next network. The last two were not built.

**An attempt in code.** Detours that never run out cut the 3 draws of the test below to 1, and pass the ordinary tests of circuits. They were undone. One stall by a hostile exit would then keep a user on its second entry for months, which every network would see, and which that exit wants if the entry is its accomplice.
A stall by the user's network would keep it on stand-ins across restarts.

**Test.** `TestKnownBugSteeringRemains`, in which one entry gains 3 draws in 27 runs. With a patience of 1 s all 27 failed, which showed only that an honest detour takes longer.
