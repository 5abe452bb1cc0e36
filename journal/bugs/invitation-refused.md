# A sound invitation was refused

Status: fixed

**Found by** the tester of the reporters' commands, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `rotate-key`, a conversation called the next invitation another inbox's. | It accepted only addresses that it had met. | An invitation carries the certificates of the last 16 changes of key. The conversation checks them, connects under the key that it knows, and takes the new one as usual. |
| A mail with one whole invitation was said to hold several, or a damaged one. | Each mention of the opening marker counted, before any checksum was checked. | Only blocks with a right checksum count, unless another [may be a different invitation](damaged-invitation-gives-way.md). Parts in base64 and quoting with initials are read too. |

**Tests.** `TestOneWholeInvitationIsEnoughInAnyMail`, and the last step of `TestAReportersCommandsTellTheTruthAndLoseNothing`.

**Cost.** Each change of key adds six lines to an invitation.
