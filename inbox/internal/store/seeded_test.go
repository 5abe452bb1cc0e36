package store

import _ "lanternpost/internal/lab/seeded"
