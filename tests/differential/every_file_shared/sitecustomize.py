"""On a worker's PYTHONPATH, this makes every nonempty file a lower layer, as only large ones otherwise are.

Only the files that a script has itself changed are copied.
"""

from forerun.sandbox import trees

trees.MIN_LAYER_BYTES = 1
trees.MAX_COPY_FRACTION = 0
