package inbox

import _ "lanternpost/internal/testkit/seeded"
