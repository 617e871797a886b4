"""Brings inputs and external files into the worker's cache."""
