"""Workers that follow the demand: a policy without I/O, and the Slurm commands that carry it out."""
