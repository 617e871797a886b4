"""Runs WDL workflows as open jobs. docs/wdl.md is the manual, and journal/wdl.md gives the reasons."""

from forerun.wdl.run import WdlResult, run_wdl

__all__ = ["WdlResult", "run_wdl"]
