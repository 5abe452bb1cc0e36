# `reporter check` approved an invitation with a key that it knew to be revoked

Status: fixed

**Found by** a model that tested a newsroom's work.

**How it showed.** An operator made the monthly invitation from an old copy of the masthead. Both `inbox invite` and the check succeeded, and the check dropped a present colleague.

**Cause.** Both looked only for a later masthead in the invitation, and never for an earlier one.

**Fix.** Both refuse a masthead whose reporters a later one has changed. The check first asks the inbox for the latest, and also refuses if even that has run out. An old invitation whose reporters have only been renewed still passes.

**Cost.** The check waits up to 5 s for an inbox that is silent.

**Tests.** `TestACheckRefusesAnInvitationThatIsOutOfDate` and `TestTheCommandsRefuseAMastheadThatIsOutOfDate`.
