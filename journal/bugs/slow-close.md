# Close took two seconds for each level of NewUser

Status: fixed

**Found by** the model that tested clients, with the script clients/13.

**Cause.** A Client began to wait for its last bytes only after those made from it had waited for theirs.

**Fix.** `Close` first closes the connections of every level, and all levels then wait at once.

**Test.** `TestCloseWaitsForAllLevelsOfUsersAtOnce`.

**Cost.** None. A user's last write can still wait for the `entry` file's lock, if a stopped process holds that.
