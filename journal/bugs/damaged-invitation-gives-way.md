# A damaged invitation gives way to an old one that its mail quotes

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** A mail said that alice's key was stolen, gave a new invitation that had lost a line, and quoted the old one. `send` sealed for alice.

**Cause.** [An earlier fix](invitation-refused.md) passed over every block with a wrong checksum.

**Fix.** Beside a sound block, only prose that names a marker, and a copy of that block's start, are passed over. Any other block that begins or ends as an invitation does has the mail refused. A new one of which only what it shares with the old is left cannot be told from such a copy.

**Test.** `TestADamagedInvitationDoesNotGiveWayToAQuotedOne`.

**Cost.** A mail with a garbled second copy of the same invitation is refused too.
