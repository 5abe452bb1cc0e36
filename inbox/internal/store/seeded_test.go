package store

import _ "lanternpost/internal/testkit/seeded"
