# What clients show of a verified task

## Problem

With the durable frontier most finished tasks of a night are verified but not committed. A progress line with only commits would
stand still while samples run, and a group's status named its first uncommitted task, which was then one that had long finished.

## Decisions

- **No result.** Revocable rows are nested in `CommitBatch.verified`, so exports, `iterate_results`, `list_outputs` and the
  summary by step cannot see them without asking. Only `explain`, `logs`, `debug` and the reuse planner ask.
- **No digest.** `explain` shows the workers, tools and times of a verified attempt, but neither its digest nor its files. A
  digest that is later revoked would be a retracted result for whoever had copied it.
- **One more count.** `unverified_count` used to mean "has an output and is not committed". It now means what it says. The
  percentage stays the committed share, because only that share is final.
- **What a sample waits for** is its first unverified tasks. Each scheduler sends a bitmap of them. Reading the log instead would have
  needed no message, but `wait --group` polls four times a second.
