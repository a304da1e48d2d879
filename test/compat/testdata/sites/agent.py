"""Is logitx-site, for whichever package is on the path."""

import sys

from logitx._agent.cli import main

sys.exit(main())
