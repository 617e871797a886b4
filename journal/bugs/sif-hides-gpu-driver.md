# A SIF file hid the GPU's driver

A model-run check of images found this. `nvidia-smi` was not on `PATH`, so a script silently took its CPU path. The image's `LD_LIBRARY_PATH` was lost too.

**Cause.** The driver's directory was prepended before the SIF file's scripts ran. Those replace `PATH`, and set `LD_LIBRARY_PATH` only if it is empty. They could also override `CUDA_VISIBLE_DEVICES`.

**Fix.** The driver and the variables of counted resources are part of [the one order](sif-loses-time-zone-and-locale.md), at no further cost.

**Test.** `test_sif_file_has_the_environment_of_its_docker_archive` in `tests/unit/executor/test_devices.py`, with stand-ins for the devices. It was not tried with a real GPU.
