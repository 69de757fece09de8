package conformance

import _ "rove.example/rove/internal/verify/nospool" // keeps rings in memory
