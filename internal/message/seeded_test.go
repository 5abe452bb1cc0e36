package message

import _ "lanternpost/internal/testkit/seeded"
