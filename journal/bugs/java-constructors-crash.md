# Java's empty constructors crashed the app

Status: fixed

**Found by** the project's own notes, and shown by the model that tested sources with the script sources/k24.

**Cause.** gobind makes an empty constructor for each struct that has no `New` function.

**Fix.** `Client`, `Stream`, `State` and `Delivery` have real constructors, so the empty ones are gone.

**Test.** `TestJavaApp`, under `mobile/check.sh`.

**Cost.** None.
