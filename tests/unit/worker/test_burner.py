from forerun.worker.synthetic.burner import burn_thread_cpu


def test_burn_lasts_its_duration_on_a_coarse_cpu_clock(monkeypatch):
    readings = iter([0, 0, 0, 0.01, 0.01, 0.02])
    monkeypatch.setattr("time.thread_time", lambda: next(readings))
    burn_thread_cpu(0.015)
    assert list(readings) == []
