# A plain connection whose exit has died hangs for minutes

Status: open

**Found by** a reading of the project's own changelog, which admits it. The connection ends after five minutes, or eight if it is idle, where the second release took 30 s.

**Cause.** A plain connection cannot change its exit, and a dead exit looks just like one that is paused or cut off. An exit that restarts says that it has forgotten the circuit, which ends it at once.

**Why it stays.** To end it sooner would break the stronger promises, that bytes arrive while the exit lives and that no silence under five minutes ends a circuit, for every exit that is only paused.
The middles' word does not help, since they see the same silence. ICMP errors can be forged, and a host that is down sends none. No fix was tried.

**Test.** `TestKnownBugDeadExitHangsMinutes`.
