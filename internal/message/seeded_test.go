package message

import _ "lanternpost/internal/lab/seeded"
