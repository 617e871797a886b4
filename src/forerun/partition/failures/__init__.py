"""Failed audits, errors, omissions and lost outputs."""
