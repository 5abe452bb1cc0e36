# `EraseState` erased files that no client wrote

Status: fixed

**Found by** the tester of clients, a model. An app that shared its folder with the library lost files named `users/` and 32 to 40 hexadecimal digits.

**Cause.** Erasing, the daily pruning and the renaming of unsalted names all knew a user's file by its name alone.

**Fix.** All three also ask that it begins as every release has begun such a file, or that its erasing was cut short. The names `entry`, `consensus` and `users.salt` stay the library's own.

**Test.** `TestTheAppsOwnFilesOutliveAGatewayAndItsErasing` fails without the fix.

**Cost.** A user's file whose first bytes are damaged is left in place.
