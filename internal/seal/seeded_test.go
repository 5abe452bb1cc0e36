package seal

import _ "lanternpost/internal/lab/seeded"
