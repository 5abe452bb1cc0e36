# A source with an invitation was sent for a network file or an address

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** After some errors, the advice named `--to` or a network file, which such a source has never had.

**Cause.** The advice was older than invitations.

**Fix.** It names what the source was given.

**Tests.** `TestASourceWithAnInvitationIsNotSentForANetworkFileOrAnAddress`.

**Cost.** None.
