"""The launcher: a long-lived process that forks one supervisor for each execution of a command.

It runs with `python -I -S` and every module adds to the cost of a fork, so this package imports only a little of the
standard library. A supervisor cannot import anything once it has entered its sandbox.
"""
