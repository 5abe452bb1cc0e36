# A circuit's last leg was not replaced if its middle had lost its route to the exit

Status: fixed

**Found by** the tester of the core, a model, who cut five middles off from a connection's exit in turn. The connection stood still until its lease ended.

**Cause.** Legs were judged only against others that worked, and only a middle that the entry could not reach was replaced out of the budget.

**Fix.** When no leg has served a circuit for 8 s, and middles say under seal that they cannot reach the exit, one of them is replaced, and another every 8 s. All but a term's first such replacement come out of the budget, since an exit can bring this about.
A stream that has another exit takes that instead. A first try hung this on the tests of the other entry, which back off, so that a second cut cost over 20 s.

**Test.** `TestAConnectionOutlivesMiddlesThatLoseTheirRouteToTheExit` cuts all four legs at once, four times, and fails without the fix.

**Cost.** A plain connection whose exit has died spends its user's budget of draws on middles.
