# Concurrent writes mixed their bytes

Status: fixed

The tester of clients, a model, found it (the script clients/14). Frames that two goroutines wrote with one `Write` each arrived mixed.

**Cause.** A `Write` released the lock while it waited for room, and nothing kept another out.

**Fix.** Writes take turns, and waiting for a turn obeys the deadline. `CloseWrite` takes effect after a `Write` that is under way. A stream's own connections have one writer, under TLS.

**Test.** `TestWritesFromSeveralGoroutinesStayWhole`. The fix has no cost that we know of.
