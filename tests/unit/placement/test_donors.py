"""The choice of two donors from the workers' trees."""

from msgspec import msgpack

from forerun.messages.trees import GetTreeListing, TreeListing
from forerun.placement.donors import ANSWER_TIMEOUT_S, MAX_COMPARED_COUNT, Choices, Election
from forerun.tools.listings import encode_listing
from forerun.trees.versions import SYSTEM, TreeDifference, TreeId, TreeReport

TOOL = "/usr/bin/tool"


def report_files(files, **fields):
    """The tree's version is the encoding of files, which has the content of each by its path."""
    return TreeReport(TreeId(msgpack.encode(files), b"", b""), **fields)


def choose_pins(reports, domains=None, silent_workers=(), past_choices=None):
    """reports is by worker and name. Each worker is its own failure domain unless domains says otherwise."""
    requests, names = [], list(next(iter(reports.values())))
    election = Election(1, lambda *request: requests.append(request), past_choices or Choices(1))
    election.request_reports(names, reports, False)
    for worker, each in reports.items():
        election.record_reports(worker, each)
    for now in [0] * 10 + [ANSWER_TIMEOUT_S] * 10:
        if (
            pins := election.choose_pins(names, {}, domains or {each: each for each in reports}, False, now)
        ) is not None:
            return pins
        for worker, request in requests:
            if isinstance(request, GetTreeListing) and worker not in silent_workers:
                files = msgpack.decode(request.id.version)
                data = encode_listing((path.encode(), text.encode()) for path, text in files.items())
                election.record_listing(worker, TreeListing(request.name, request.id, data))
    raise AssertionError("the election does not end")


def choose_system_pin(files_by_worker, **options):
    return choose_pins({each: {SYSTEM: report_files(files)} for each, files in files_by_worker.items()}, **options)[
        SYSTEM
    ]


def test_one_outvoted_file_decides_between_hosts_that_each_have_thousands_of_their_own():
    hosts = {host: {f"/usr/{host}/{index}": "" for index in range(5000)} | {TOOL: "v1"} for host in "abcd"}
    hosts["a"][TOOL] = "damaged"
    del hosts["b"][TOOL]
    pin = choose_system_pin(hosts)
    assert (pin.donors, pin.difference.count) == (("c", "d"), 10_000)


def test_tie_between_two_versions_gives_donors_with_the_same_one():
    hosts = {"a": {TOOL: "v1"}, "b": {TOOL: "v2"}, "c": {TOOL: "v1", "/c": ""}, "d": {TOOL: "v2", "/d": ""}}
    pin = choose_system_pin(hosts)
    assert (pin.donors, pin.difference) == (("a", "c"), TreeDifference(["/c"], 1))


def test_program_of_half_of_the_hosts_is_pinned():
    assert choose_system_pin({"a": {}, "b": {}, "c": {TOOL: "v1"}, "d": {TOOL: "v1"}}).donors == ("c", "d")


def test_hosts_on_which_the_links_of_a_mount_have_targets_are_its_donors():
    reports = {host: {"/data": report_files({}, dangling_link_count=int(host in "ab"))} for host in "abcd"}
    assert choose_pins(reports)["/data"].donors == ("c", "d")


def test_workers_of_one_domain_share_its_vote():
    hosts = {f"a{index}": {TOOL: "v2"} for index in range(5)} | {"b": {TOOL: "v1"}, "c": {TOOL: "v1"}}
    assert choose_system_pin(hosts, domains={each: each[0] for each in hosts}).donors == ("b", "c")


def test_one_broken_host_in_each_of_two_racks_is_outvoted():
    hosts = {f"{rack}{index}": {TOOL: "v1" if index else "broken"} for rack in "ab" for index in range(3)}
    assert choose_system_pin(hosts, domains={each: each[0] for each in hosts}).donors == ("a1", "b1")


def test_donors_lie_in_two_domains_although_one_domain_has_more_versions_than_are_compared():
    hosts = {f"a{index}": {TOOL: "v1", "/date": str(index)} for index in range(2 * MAX_COMPARED_COUNT)}
    hosts |= {f"b{index}": {TOOL: "v1", "/date": f"b{index}"} for index in range(4 * MAX_COMPARED_COUNT)}
    assert [each[0] for each in choose_system_pin(hosts, domains={each: each[0] for each in hosts}).donors] == [
        "a",
        "b",
    ]


def test_difference_names_programs_first_and_escapes_their_names():
    files = {f"/etc/{index}": "" for index in range(20)} | {"/usr/bin/\x1b": ""}
    difference = choose_system_pin({"a": files, "b": {}}).difference
    assert (difference.paths[0], difference.count) == ("/usr/bin/\\x1b", 21)


def test_worker_that_withholds_its_listing_is_no_donor():
    assert choose_system_pin({host: {TOOL: host} for host in "abc"}, silent_workers="a").donors == ("b", "c")


def test_next_job_needs_no_listings_until_a_host_changes():
    hosts, choices = {host: {TOOL: host} for host in "abc"}, Choices(1)
    pin = choose_system_pin(hosts, past_choices=choices)
    assert choose_system_pin(hosts, silent_workers="abc", past_choices=choices) == pin
    assert choose_system_pin(hosts | {"a": {TOOL: "c", "/a": ""}}, past_choices=choices).donors == ("c", "a")


def test_donors_have_one_architecture():
    architectures = {"a": "aarch64", "b": "x86_64", "c": "x86_64"}
    reports = {host: {SYSTEM: report_files({TOOL: host}, architecture=each)} for host, each in architectures.items()}
    assert choose_pins(reports)[SYSTEM].donors == ("b", "c")


def test_tie_between_versions_of_a_mount_goes_to_the_hosts_that_have_every_mount():
    reports = {host: {"/x": report_files({"/x": "v1"}), "/y": TreeReport(error="missing")} for host in "ab"}
    reports |= {host: {"/x": report_files({"/x": "v2"}), "/y": report_files({})} for host in "cd"}
    assert {pin.donors for pin in choose_pins(reports).values()} == {("c", "d")}


def test_only_trees_that_overlap_on_some_host_share_their_donors():
    def report_host(host):
        files = {"/inner": "v1" if host in "ab" else "v2"}
        outer = files | ({} if host in "ab" else {host: "", host * 2: ""})
        locations = {"/link": ("/opt/x/inner",) if host == "e" else ("/link",), "/opt/x2": ("/opt/x2",)}
        reports = {name: report_files(files, locations=each) for name, each in locations.items()}
        return reports | {"/opt/x": report_files(outer, locations=("/opt/x",))}

    pins = choose_pins({host: report_host(host) for host in "abcde"})
    assert {name: pin.donors for name, pin in pins.items()} == {
        "/opt/x": ("a", "b"),
        "/link": ("a", "b"),
        "/opt/x2": ("c", "d"),
    }
