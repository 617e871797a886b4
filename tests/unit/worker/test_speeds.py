import time

from forerun.worker.transfer import speeds
from forerun.worker.transfer.speeds import MAX_PEER_COUNT, MIN_FLUSHED_BYTES, SpeedMeter


def test_meter_reports_the_median_speed_of_its_latest_peers_until_they_expire(monkeypatch):
    meter = SpeedMeter("own:1")
    for peer in range(MAX_PEER_COUNT + 1):
        for duration_s in 1, 2, 100:
            meter.record_piece(str(peer), 1000, duration_s)
    meter.record_piece("own:2", 1000, 1)
    assert meter.get_speeds().by_source == {str(peer): 500 for peer in range(1, MAX_PEER_COUNT + 1)}

    monkeypatch.setattr(speeds, "EXPIRY_S", -1)
    assert meter.get_speeds().by_source == {}


def test_disk_speed_is_that_of_a_flush(monkeypatch, tmp_path):
    monkeypatch.setattr(speeds.os, "fdatasync", lambda _: time.sleep(0.1))
    meter = SpeedMeter("own:1")
    meter.record_piece("peer", 1000, 1)
    meter.sample_disk(tmp_path, MIN_FLUSHED_BYTES)
    while not (disk_speed := meter.get_speeds().disk_speed):
        time.sleep(0.01)
    assert disk_speed <= MIN_FLUSHED_BYTES / 0.1
