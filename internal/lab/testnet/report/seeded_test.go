package report

import _ "lanternpost/internal/lab/seeded"
