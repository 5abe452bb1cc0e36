# After the authorities had moved, `network-file` failed for good

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/07. Sources still worked with the file, but the monthly renewal timed out on the old addresses.

**Cause.** The renewal asked only the file's authorities.

**Fix.** If none answers, it asks the file's entries, as a relay does.

**Test.** `TestANetworkFileIsRenewedAfterEveryAuthorityHasMoved`.

**Cost.** None. A file that names no entries still needs one authority at its old address.
