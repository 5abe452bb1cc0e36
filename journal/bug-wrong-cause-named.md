# An overloaded dial can be called unreachable, and an old client is not told its version

Status: partly fixed

**Found by** a reading of the project's own journal, which admits both.

**Overload.** In one run 3 of 1,027 declined dials were told that the network was unreachable. What caused those three was not traced. One way is that a dial named only the state of its last moment,
so an entry that refused it for load and then fell seconds behind was called silent. The refusal now comes first. `TestADialThatWasRefusedForLoadSaysSoThoughItsEntryThenFallsBehind` fails without that.

**Still open, and no fix is possible.** An entry that is 20 s behind from the start sends nothing within a dial's 15 s, and neither does a dead one. The dial is told that the entry does not answer, which is true of both, and may be retried. `TestKnownBugWrongCauseNamed` shows it.

**The version.** A client of the second release drops the reason that an entry gives it, and advises a newer network file, which does name the version. That code is released, so nothing here can change it.

**Found since** by a tester of the relays' fixes, a model: on lines that lose 30 to 60% of their packets, some dials through idle relays were told that a relay is overloaded. The cause is not traced, and no test holds this case.
