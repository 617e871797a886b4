"""The pipelined tree, on the swarm's protocol: the source names one parent, which forwards the pieces in order."""

from contextlib import ExitStack
from unittest.mock import patch

from forerun.blobs import pieces
from forerun.worker.transfer import downloads, swarm


class TreeDownload(swarm.SwarmDownload):
    """Reads only from its parent. A real one would also have to replace a parent that fails or is slow."""

    async def download_blob(self, sources):
        (source,) = sources
        request = pieces.GetPieces(self._digest, self._own_address)
        status = await source.client.call_server(source.address, request, pieces.PieceStatus)
        self._uses_peers = False
        return await super().download_blob([swarm.Holder(status.peers[0], source.client) if status.peers else source])


def use_tree(fan_out):
    def introduce_parent(state, address):
        state.peers.setdefault(address)
        members = list(state.peers)
        parent_index = members.index(address) // fan_out - 1
        return [members[parent_index]] if parent_index >= 0 else []

    stack = ExitStack()
    stack.enter_context(patch.object(pieces._Swarm, "introduce_peer", introduce_parent))
    stack.enter_context(patch.object(pieces._Swarm, "admit_downloader", lambda *_: True))
    stack.enter_context(patch.object(swarm, "_draw_candidates", lambda bits: [(bits & -bits).bit_length() - 1]))
    stack.enter_context(patch.object(downloads, "SwarmDownload", TreeDownload))
    return stack
