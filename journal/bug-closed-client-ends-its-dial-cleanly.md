# A client that is closed in mid-dial leaves a clean end

Status: open

**Found by** the tester of [abandoned-dial-looks-clean](bug-abandoned-dial-looks-clean.md), a model.

**How it showed.** A `Client` was closed while it dialled a destination 200 ms away. The dial failed, and the destination saw an empty connection end cleanly. With the dial's context cancelled in its place, the destination was reset.

**Cause.** It is not traced. No fix was tried, and the project has no test of it yet.
