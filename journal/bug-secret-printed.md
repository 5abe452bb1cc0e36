# Printing a struct showed a stream's secret

Status: partly fixed, and no fix is possible for the rest

**Found by** the model that tested clients (the script clients/05) and the model that tested privacy (privacy/05).

**Cause.** Package fmt calls no method of a value in an unexported field, and prints it by reflection.

**Fix.** A `StreamState` holds a handle, which prints as an address. `Client`, `Stream` and `Delivery` hide themselves too, since a wrong verb such as `%s` followed their pointers.

A JSON logger calls `json.Marshal` on a struct with an exported state, which is the very call by which apps store it. So `MarshalText` looks up the stack for the first caller outside encoding/json.
If that is one of the four loggers, it gives `[secret]`. With any of the app's own code in between, it gives the state, so an app never stores the placeholder.

**Tests.** `TestNoWayOfPrintingShowsAStreamsSecret`, `TestAJSONLogHasNoStreamsSecret` and `TestAStateThatIsStoredAsJSONKeepsItsSecret`. They use slog. A small program outside the module showed the same for the other three.

**Cost.** `State` interns its result, which takes a hash and an allocation. `MarshalText` walks a few frames of the stack.

**Tried or rejected.** A plain pointer is not enough, since fmt follows one to a struct when it reports a wrong verb. To hide the state from all JSON would have apps store a placeholder in place of their only copy, and to refuse
JSON would break them. A search of the whole stack for a logger would give the placeholder to a log's writer that stores a state.

**What remains.** An app that calls `json.Marshal` itself and logs the result, or whose logger is another, cannot be told from one that stores it.

**Found by the fix's tester.** The same holds if the logged struct has a `MarshalJSON` of its own, or slog has another package's handler. The manual said that slog hides the state, and now names those cases.
To look past the app's `MarshalJSON` would give the placeholder to one that caches its result for storing. `TestKnownBugSecretPrinted` shows it.

**A form that no printer can reach** was looked for, in place of the look at the stack. Against fmt the handle is one. Against JSON there is none: the messenger of fde07fa stores its state by `json.Marshal` of a struct, so that call must give all that resumes the stream in another process.
Sealing the text under a key in the state folder would make a log harmless. But a stored state would then be lost with that folder, which the manual lets an app do without, and `UnmarshalText` has no client to ask for the key.

**Why no fix can be whole.** Take two programs that call `json.Marshal` on a struct with a state. One writes the bytes to its file, as the messenger of fde07fa does, and the other to its log. Up to the call's return they do the same, so the library gives both the same bytes.
The first must be able to resume from those bytes alone, in another process with no state folder. So whoever reads the second's log can too. Only a change that breaks the first program protects the second.
