# A stream's state is exported only by an explicit call

**The problem.** A state holds its stream's secret. Apps stored it by `json.Marshal` of a struct, which is the very call by which a JSON logger prints one. Two programs that make that call, one for its file and one for its log, get the same bytes. So no fix could protect the second without breaking the first.

| Option | Outcome |
| --- | --- |
| `MarshalText` looks up the stack for four loggers' names | It was released. A struct with its own `MarshalJSON`, or any other logger, still printed the secret. |
| Seal the text under a key in the state folder | A stored state would be lost with that folder, which an app may do without. |
| `MarshalText` gives a placeholder | Apps would store that in place of their only copy. |
| Remove `MarshalText` | Encoders write `{}` for a struct without exported fields, so apps would silently store nothing. |
| `MarshalText` fails | Encoders fail, but `text, _ := state.MarshalText()` stores nothing. This project had that line twice. |
| `MarshalText` panics | A log line would crash an app whose logger does not recover. |
| Only an exported field of the state has a `MarshalText`, which fails | **Chosen.** A direct call no longer compiles, and JSON, XML, TOML and gob all fail. |

`Export` gives the text, and `UnmarshalText` stays, so what apps stored by an encoder still opens.

Package fmt calls no method of a value in an unexported field, and follows a plain pointer when it reports a wrong verb. So the state is behind a `unique.Handle`, which prints as an address and keeps equal states equal. That costs a hash and an allocation for each call of `State`.

**Tests.** `TestNoLogHasAStreamsSecret`, `TestNoWayOfPrintingShowsAStreamsSecret`, `TestNoEncoderStoresAUselessState` and `TestAStateThatAnEncoderOnceStoredStillOpens`.
