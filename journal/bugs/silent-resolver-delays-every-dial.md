# A resolver that ignores one family cost every connection ten seconds

Status: fixed

**Found by** a model that tried hosts' settings. The exits' resolver answered for IPv4 and ignored the question for IPv6, as some routers do. `send` then said that the inbox may be down.

**Cause.** A dial waited for both answers.

**Fix.** If they are a quarter of a second late, the dial also asks for each family alone, and takes the first connection. A resolver that answers in time is asked as before, so the order of addresses and the errors are the same.

**Cost.** A slow resolver gets up to two more questions, and its destination may see a second connection that is closed at once.

**Test.** `TestAResolverThatIgnoresOneFamilyCostsAGapOrTwo`.
