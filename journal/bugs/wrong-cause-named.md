# A failed dial or connection could name a cause that the client did not know

Status: fixed, but for a client of the second release, whose code cannot change

**Found by** a reading of the project's own journal, and by a tester of the relays' fixes, a model.

| What the user was told | Cause | Fix |
| --- | --- | --- |
| The network is unreachable, after a refusal for load. | A dial named only the state of its last moment. | The refusal comes first. |
| A relay is overloaded, on a line that loses 30 to 60% of its packets. | Any build without an answer was taken to lie in a queue. | If the entry's link has lost a sixth of its packets during the build, or has brought none, the error says that, and is an `ErrPathLost`. Otherwise it names both a queue and a lossy line further on. |
| A relay is overloaded, when it had forgotten a new link. | Clients and relays took every reset of a link that had carried nothing for a full relay's goodbye. | Only a goodbye counts. |
| The exit does not answer, after a reset in an outage of over 24 s. | An exit that had forgotten the circuit shared its text with a silent one. | The error says that the exit no longer has the circuit, and names both a restart and an ending. |
| The entry does not answer, when it is 20 s behind. | That is true, and a dead entry looks the same for all of a dial's 15 s. | The text names both. |

With 60% lost on the entry's line, 32 of 60 simulated dials were told flatly of an overload. Now none is, and 4 get the text that names both causes.
Those keep the kind `ErrOverloaded`, since the client cannot see the lines between relays, and a queue is the case in which a quick retry does harm.

**Tests.** `TestADialThatWasRefusedForLoadSaysSoThoughItsEntryThenFallsBehind`, `TestAnUnansweredDialSaysWhatItHasSeen`, `TestARelayThatForgetsANewLinkIsNotCalledOverloaded`,
`TestAnEndDuringALongOutageIsNotCalledASilentExit` and `TestADialThroughASilentEntryNamesEachPossibleCause` fail without their fixes.
The last replaces `TestKnownBugWrongCauseNamed`, which demanded the word "overloaded" alone for a history that a dead entry makes too. It runs both histories.

**A wrong step.** The lossy line first had the code of a lost entry. A stream takes that to mean that its user is offline, and starts no successor, so an entry could have held it by feigning loss.

**Cost.** Three texts have changed. A file whose build is unanswered on a lossy line no longer borrows its stream's circuit, which only a refusal or a likely queue brings about.

**The version.** A client of the second release drops the reason that an entry gives it, and advises a newer network file, which does name the version.
