"""Installations for the tests of trees, and changes of them."""

import os
import shutil
import time

from msgspec.structs import replace

from forerun.tools.sets import decode_tool_set
from tests.unit.executor.harness import create_command


def write_file(path, text=""):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def install_program(path, text):
    write_file(path, text)
    path.chmod(0o755)


def install_tool(root, version=1):
    install_program(root / "bin" / "tool", f"#!/bin/sh\necho v{version}\n")
    write_file(root / "share" / "tool" / "data", "ACGT")
    (root / "bin" / "alias").symlink_to("tool")
    return root


def rewrite_file(path, old, new):
    """Keep the inode, the size and the mtime."""
    status = path.stat()
    path.write_text(path.read_text().replace(old, new))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_link(link, target):
    link.unlink()
    link.symlink_to(target)


def replace_directory(root):
    shutil.copytree(root.rename(root.with_name("old")), root, symlinks=True)
    install_program(root / "bin" / "tool", "#!/bin/sh\necho v2\n")


def write_through_hard_link(root):
    os.link(root / "bin" / "tool", root.parent / "link")
    rewrite_file(root.parent / "link", "v1", "v2")


CHANGES = {
    "tool": lambda root: rewrite_file(root / "bin" / "tool", "v1", "v2"),
    "data": lambda root: rewrite_file(root / "share" / "tool" / "data", "A", "T"),
    "mode": lambda root: (root / "bin" / "tool").chmod(0o644),
    "link": lambda root: replace_link(root / "bin" / "alias", "else"),
    "name": lambda root: (root / "share" / "tool").rename(root / "share" / "other"),
    "new_file": lambda root: write_file(root / "lib" / "plugin"),
    "hard_link": write_through_hard_link,
    "directory": replace_directory,
    "removal": shutil.rmtree,
}


def create_mounting_command(root, command, **options):
    return replace(create_command(command, mounts=[str(root)], **options), submitted_at=time.time() + 3600)


def read_tools(worker, request):
    return decode_tool_set(worker.run(request).command.tool_set)


def run_during_change(harness, worker, request, change):
    """Return the task that ran request, whose command includes WAIT_FOR_TEST."""
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(lambda: worker.find_marker() or (task.done() and task.result()))
    change()
    worker.find_marker().write_bytes(b"")
    harness.wait_until(task.done)
    return task
