# A second `--for` dropped the first

Status: fixed

The tester of the libraries' contracts, a model, found it. `send --for alice --for bob` said "Saved", and only Bob could open the tip.

**Cause.** The parser keeps the last value of an option that takes one. That held for every command, so `forget --conversation A --conversation B` would have left A.

**Fix.** One check on the whole grammar refuses two different values for such an option, before any command runs. Lists still add up. The same value may come twice, and an option still overrides its environment variable.

**Test.** `TestNoOptionDropsAnEarlierValue`.

**Cost.** A script that overrode an option by giving it again must give it once.
