# An export to a URL wrote a local directory

A model-run check found this. `results --output-dir gs://results/night` exited 0 and created `./gs:/results/night`. A
pipeline that then deleted the job lost its results. Every other parameter that takes a path did the same.

**Cause.** `Path("gs://results/night")` is the valid relative path `gs:/results/night`.

**Fix.** `paths.parse_local_path` refuses a path whose first segment is a URL scheme. The Python client, the builder and the
compiler call it, and the command line applies it to every `Path` argument of every command, so a new option cannot
forget it. A local directory with such a name is reached by its absolute path. It costs one regular expression per path.

| Option | Why not |
| --- | --- |
| Search for `://` | typer and `pathlib` have already reduced it to `:/`, also in a `Path` that a Python caller passes. |
| A list of known schemes | The next scheme would write a local directory again. |
| A callback on each parsed parameter, which would show the option's name and the original text | It needs typer's parameter objects, whose attribute `type` is gone in 0.37. |

**Tests.** `tests/unit/cli/test_urls.py`, and `test_export_to_a_url_is_refused` in `tests/cluster/test_exports.py`.
