# An exit that was restored from its key held sends for a minute

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** One of two exits was restored as the manual says. Half of the sends then took nearly a minute, while they took 2 s if it stayed dead.

**Cause.** The consensus lists the lost onion key until the next epoch. The exit refused each build as malformed, which middles do not hold against an exit.

**Fix.** An exit that lacks its listed key tells the middles that it is lost, and they pass that on as they would its silence. Only the exit can say so, and it could as well fall silent. Twelve sends then took at most 1 s each.

**Test.** `TestAnExitThatHasLostItsOnionKeyIsLeftLikeADeadOne`.

**Cost.** None. It needs the exit and two of the circuit's middles to have the fix.
