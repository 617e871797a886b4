"""The tables of one partition."""
