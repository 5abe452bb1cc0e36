package seal

import _ "lanternpost/internal/testkit/seeded"
