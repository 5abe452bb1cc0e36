# Printing a struct showed a stream's secret

Status: partly fixed

**Found by** the model that tested clients (the script clients/05) and the model that tested privacy (privacy/05).

**Cause.** Package fmt calls no method of a value in an unexported field, and prints it by reflection.

**Fix.** A `StreamState` holds a handle, which prints as an address. `Client`, `Stream` and `Delivery` hide themselves too, since a wrong verb such as `%s` followed their pointers.

**Test.** `TestNoWayOfPrintingShowsAStreamsSecret`.

**Cost.** `State` interns its result, which takes a hash and an allocation.

**Tried or rejected.** A plain pointer is not enough, since fmt follows one to a struct when it reports a wrong verb. One case of privacy/05 stays: a JSON log handler calls `json.Marshal` on a struct with an exported state, which is the very call by which apps store it.

`TestKnownBugSecretPrinted` shows it. To hide the state from JSON would have those apps store a placeholder in place of their only copy, which is worse.
