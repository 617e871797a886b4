"""Model `lab` on separate machines: python -m experiments.locality.compare --samples 400 --workers 60.

The real scheduler and worker state machines run in simulated time. Only execution and transfer are modelled: a
command takes its drawn duration times COMMAND_FACTOR, and each worker receives one blob at a time at --bandwidth-mb-s.
"""

import argparse
import logging
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

from forerun.placement import selection
from forerun.placement.tables import PlacementTables
