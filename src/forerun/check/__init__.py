"""`forerun check`: executes one sample twice on this machine, without a cluster. See journal/check.md."""
