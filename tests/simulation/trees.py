"""A model of a worker's trees. Each has one file, whose content is the tree's version."""

from forerun.job.format.spec import CommandSpec
from forerun.lineage.tags import get_attempt_epoch
from forerun.messages.trees import GetTreeListing, GetTrees, HeldTrees, HoldTrees, TreeListing, Trees
from forerun.messages.worker import AUDIT, GetToolVersions, ToolVersions
from forerun.tools.listings import encode_listing
from forerun.tools.names import name_large_file
from forerun.tools.sets import ToolSet
from forerun.trees.versions import SYSTEM, TreeId, TreeReport
from tests.simulation.violations import require

REFERENCE_VERSION = b"v1"  # The checker takes the outputs of any other system or large file for wrong ones.
BROKEN_VERSION = b"broken"  # Every command exits with status 1.
REJECTING_VERSION = b"rejecting"  # Every command exits with status 65.
MISSING_VERSION = b""
EMPTY_VERSION = b"empty"
PROGRAM_PATH = "/usr/bin/tool"


def build_tree_id(version, reuse_digest=None):
    return TreeId(version, version, reuse_digest or version)


class HostTrees:
    """A held tree is copied at once, and the copy outlasts the worker's process."""

    def __init__(self, cluster, worker_name):
        self.system_version = self.mount_version = REFERENCE_VERSION
        self.large_file_version = None  # If set, every command opens that file in each of its mounts.
        self.copies = set()  # (name, version)
        self.job_keys = set()  # Those of every HoldTrees so far.
        self.has_space = True  # For copies.
        self._cluster = cluster
        self._worker_name = worker_name

    def get_own_version(self, name):
        return self.system_version if name == SYSTEM else self.mount_version

    def has_tree(self, name, version):
        return (name, version) in self.copies or self.get_own_version(name) == version

    def answer_message(self, message):
        match message:
            case GetTrees(job_key, names):
                return Trees(job_key, {name: self._report_tree(job_key, name) for name in names})
            case GetTreeListing(name, tree_id):
                path = PROGRAM_PATH if name == SYSTEM else f"{name}/tool"
                return TreeListing(name, tree_id, encode_listing([(path.encode(), tree_id.version)]))
            case HoldTrees(job_key, trees):
                self.job_keys.add(job_key)
                usable = [(name, tree.id.version) for name, tree in trees if self._hold_tree(name, tree)]
                errors = {name: "no source has it" for name, tree in trees if (name, tree.id.version) not in usable}
                return HeldTrees(job_key, usable, usable, errors)
            case GetToolVersions(job_key, tools):
                return ToolVersions(job_key, dict.fromkeys(tools, self.large_file_version or b""))

    def observe_tools(self, request, role, attempt_id):
        """Return the ToolSet of a command, which must have been given the trees that the sink has pinned."""
        assert isinstance(request.spec, CommandSpec)
        names, job = [SYSTEM, *request.settings.mounts], self._cluster.sink.jobs[request.job_key]
        # A worker starts the attempts of an earlier run until it hears of the next.
        epoch, partition = get_attempt_epoch(attempt_id), request.partition
        deleted = [
            trees for epochs, trees in job.deleted_trees if epoch <= max(epochs[partition : partition + 1], default=0)
        ]
        for name in names:
            pins = (each[name] for each in (job.trees, *deleted) if name in each)
            is_pinned = any(request.trees.get(name) == pin.ids[role == AUDIT] for pin in pins)
            require(is_pinned, "invariant 16", "{} starts without the pinned tree {}", request.spec.id, name)
        files = [name_large_file(mount, b"/genome") for mount in names[1:] if self.large_file_version]
        return ToolSet(dict.fromkeys(files, self.large_file_version), {}, {name: request.trees[name] for name in names})

    def _report_tree(self, job_key, name):
        if (version := self.get_own_version(name)) == MISSING_VERSION:
            return TreeReport(error=f"{name} is missing")
        reuse_digest = self._cluster.sink.jobs[job_key].tools if name == SYSTEM else None
        return TreeReport(build_tree_id(version, reuse_digest), is_empty=version == EMPTY_VERSION)

    def _hold_tree(self, name, tree):
        key = name, tree.id.version
        sources = self._cluster.list_reachable_servers(self._worker_name, tree.sources)
        if self.has_space and any(each.has_tree(*key) for each in (self, *(s.executor.trees for s in sources))):
            self.copies.add(key)
        return self.has_tree(*key)
