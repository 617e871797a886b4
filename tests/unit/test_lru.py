from forerun.lru import LruCache


def test_least_recently_used_value_is_evicted():
    cache = LruCache(2)
    cache["a"], cache["b"] = 1, 2
    assert cache.get("a") == 1
    cache["c"] = 3
    assert list(map(cache.get, "abc")) == [1, None, 3]


def test_replaced_and_cleared_values_free_their_size():
    cache = LruCache(4, len)
    cache["a"] = "1234"
    cache.clear()
    cache["b"], cache["b"], cache["c"] = "123", "12", "12"
    assert list(map(cache.get, "abc")) == [None, "12", "12"]


def test_value_above_max_size_evicts_only_the_others():
    cache = LruCache(4, len)
    cache["a"], cache["b"] = "1", "12345"
    assert list(map(cache.get, "ab")) == [None, "12345"]
