package sourceside

import _ "lanternpost/internal/testkit/seeded"
