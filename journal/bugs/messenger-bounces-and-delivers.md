# The example messenger bounced a letter, and then delivered it

Status: fixed

**Found by** a tester of the clients. The service stopped between the bounce and the trim, and the recipient could then be reached.

**Cause.** A refusal left no record that the second pass looked at.

**Fix.** For a page that may have been begun before, the service asks whether each bounce's key has been used, and leaves those letters alone.

**Test.** `TestDoingALetterAgainChangesNothing`. It calls a function that fde07fa lacks. With that release's bounce in its place, it fails there: the letter is delivered too.

**Cost.** One more call after each start. Bounces are posted one by one.
