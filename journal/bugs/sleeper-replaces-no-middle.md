# A sleeping client replaced no middle

Status: fixed

**Found by** the sources tester, a model, with the script sources/19. Plain connections of sleeping clients ended once their four middles had died.

**Cause.** Nothing is drawn from a consensus that has run out, and a sleeping client fetches no other.

**Fix.** A client that wants to draw from such a consensus, or that a relay has shown a newer one, runs its tracker until it has that. Its streams stay asleep. The same holds for entries.

**Test.** `TestASleepingClientReplacesItsMiddles` fails without the fix.

**Cost.** A sleeping device with an open connection fetches a consensus when a relay of that connection fails.
