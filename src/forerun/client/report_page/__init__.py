"""The HTML file of `forerun report`. It has no script, and its size does not depend on the number of tasks."""
