package inbox

import _ "lanternpost/internal/lab/seeded"
