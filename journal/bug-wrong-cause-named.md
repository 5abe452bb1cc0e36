# An overloaded dial can be called unreachable, and an old client is not told its version

Status: open

**Found by** a reading of the project's own journal, which admits both.

**Overload.** In one run 3 of 1,027 declined dials were told that the network was unreachable. An entry that is seconds behind gives no sign of life, so the client cannot tell it from one that is gone. `TestKnownBugWrongCauseNamed` shows that case. Whether it caused those three was not traced.

**The version.** A client of the second release drops the reason that an entry gives it, and advises a newer network file, which does name the version. That code is released, so nothing here can change it.
