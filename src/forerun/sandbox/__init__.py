"""The launcher: a long-lived process that forks supervisors, each of which runs one command at a time.

It runs with `python -I -S` and every module adds to the cost of a fork, so this package imports only a little of the
standard library. A supervisor cannot import anything once it has entered its sandbox.
"""
