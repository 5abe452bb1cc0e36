# An empty value switched a protection off

Status: fixed

**Found by** the tester who tried other systems' reported faults.

**How it showed.** `send --passphrase-file "$FILE"`, with the variable unset, left the conversation unlocked. `--proxy ""` connected directly.

**Cause.** An empty string looked like an option that was left out. A few options had checks of their own.

**Fix.** The parser refuses every empty or blank option, argument, item of a list and `LANTERNPOST_` variable, except a message's text. The settings of an inbox, a relay and an authority follow the same rule, except where empty means no port or any port.
An empty `HTTPS_PROXY` still counts as unset, as it does for every other program, since containers and shells clear it in that way.

**Test.** `TestNoOptionArgumentOrVariableMayBeEmpty` walks the whole grammar, and `TestNoSettingMayBeEmpty` every setting.

**Cost.** A script that passed an empty value for "none" must leave it out.
