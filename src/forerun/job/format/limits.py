"""The limits of a job. docs/job-file.md lists them."""

MAX_TASK_COUNT = 100_000_000
MAX_EDGE_COUNT = 1_000_000_000
MAX_INPUT_COUNT = 200_000
MAX_LINE_BYTES = 64 << 20
MAX_COMMAND_BYTES = 16 << 20
MAX_VARIABLE_BYTES = (128 << 10) - 1  # Of NAME=value. Linux starts no program with a longer one.
MAX_PATH_BYTES = 1024
MAX_LINK_TARGET_BYTES = 4095  # Linux creates no link with a longer one.
MAX_SEGMENT_BYTES = 255
MAX_NAME_LENGTH = 1024
MAX_DECLARED_STEP_COUNT = 4096  # Distinct values of the `step` field.
MAX_DERIVED_STEP_COUNT = 256  # Default steps are merged until at most this many remain.
MIN_OUTPUT_BYTES = 16
MAX_OUTPUT_BYTES = 16 << 30
MAX_OUTPUT_COUNT = 10_000
MAX_FILE_COUNT = 200_000  # External files of one task, after directories are expanded.
MAX_TOTAL_FILE_COUNT = 50_000_000  # Summed over all tasks. A directory that has a manifest counts as one.
MAX_DURATION_S = 365 * 86_400
MAX_CPUS = 4096
MAX_MEMORY_MB = 1 << 30
MAX_APPEND_COUNT = 4096
MAX_PARTITION_COUNT = 8192
MAX_PARTITION_SPEC_BYTES = 2 << 30
