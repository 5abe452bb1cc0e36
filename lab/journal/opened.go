package journal

// WithItsMemory is the Text of an Opened whose stream has all that the last one knew, and not only its stored state.
const WithItsMemory = "with its memory"
