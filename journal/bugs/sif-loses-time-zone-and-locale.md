# A SIF file lost its `TZ`, `LANG` and `PYTHONHASHSEED`

A model-run check of images found this. A date was a day off from what the same image gave as a Docker archive.

**Cause.** The defaults were set before the SIF file's scripts ran, and Apptainer writes each `ENV` so that it applies only to an unset variable. `ENV HOME` was lost likewise.

**Fix.** `build_environment` has the one order for every command: the image, defaults for what is unset, the fixed variables, and the GPU's driver. For a SIF file it emits the later steps as
shell code that follows the scripts. Evaluating the scripts once, when the image is unpacked, was rejected on paper: `%environment` may refer to the task's variables.

**Cost.** A few assignments in a shell that ran before too.

**Test.** `test_sif_file_has_the_environment_of_its_docker_archive` in `tests/unit/executor/test_devices.py` compares all variables of an archive with those of the SIF file that Apptainer builds from it.
