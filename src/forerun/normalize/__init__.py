"""The filters of a task's `normalize`. See docs/reproducible-outputs.md and journal/normalize.md."""
