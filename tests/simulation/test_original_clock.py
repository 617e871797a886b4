"""Lost outputs that hold the day of their execution."""


from tests.simulation.test_reuse import make_lines, run_first_night, run_next_night


def get_logged_start_time(job, task_id):
    rows = (row for log in job.logs for batch in log for row in zip(batch.tasks, batch.start_times, strict=True))
    return next(start_time for task, start_time in rows if job.tasks[task].id == task_id)


def test_start_time_is_kept_through_a_chain_of_reuse():
    cluster, first = run_first_night(make_lines())
    second, _ = run_next_night(cluster, [first], make_lines())
    third, _ = run_next_night(cluster, [second], make_lines(call={"version": 1}))

    assert get_logged_start_time(third, "align") == get_logged_start_time(first, "align") > 0
