# Under overload, a stream gives up a working circuit at its term's end

Status: open

**Found by** the model that tested the core in this round. With both exits full, conversations stopped for minutes after 8 to 12 minutes of working.

**Cause.** After the term, the next message starts a new circuit, and the old one ends even if the new one fails. That is deliberate, since an entry could otherwise keep a stream on an exit of its choice by failing every successor.

**Fix.** None yet. The stream could safely keep its circuit while the *new exit* refuses for load under seal. But a dial gives the same `Overloaded` for an entry's refusal, and for a build that an entry has merely held back.

**Test.** The tester's script shows it, in about 15 minutes.

**Cost.** None.

**Tried or rejected.** Keeping the circuit after any `Overloaded` would hand that choice to the entry. A fix needs package `circuit/client` to say whose refusal it was, and a searching adversary for an exit that fills the others.
